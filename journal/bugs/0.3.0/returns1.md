# returns1: a clock that expired within four days stopped protected rows

A model tester found this regression of [upgrades2](upgrades2.md).

- **How it showed.** After 92 hours offline with a clock 25 s slow, each issue flagged a protected row whose last count had found a shortage, and a recount allowed only one more.
- **Cause.** The rules take an unconfirmed clock to be wrong by any amount.
- **Fix.** A clock expires at a possible error of 150 s instead of 90 s, which is at least 5.9 days after its last contact.
- **Tests.** `fault_tests/escrow/long_absence_stops_shares.py` failed first.
- **Cost.** Two clocks that have each drifted by over 90 s, in opposite directions, can misplace a record of nearly 10 minutes. Open: the stop remains after a longer absence (`--hours=240`), as it does after an offline reboot. A bounded error would need a field in each stock row, which was not tried.
