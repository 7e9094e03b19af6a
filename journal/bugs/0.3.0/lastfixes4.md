# lastfixes4: two offline clocks that drift apart both stay confirmed

A model tester found it on 1b8235ea. It is what remains of [upgrades2](upgrades2.md).

- **How it shows.** Two clocks start 25 s from the hub's, and drift by 190 ppm in opposite directions for six days. A count on one, and its included issues
  9.5 minutes later on the other, give 40 for a shelf of 70, with no flag.
- **Cause.** Each clock may be 150 s wrong, and the recording margin allows 180 s between two.
- **Failed attempt.** A limit of 90 s passes the script, but stopped protected rows within four days offline ([returns1](returns1.md)).
- **Not tried.** A second, lower limit that applies only to a movement which is recorded shortly after a count.
- **Test.** `fault_tests/clocks/opposite_drifts_stay_confirmed.py` is an expected failure.
- **Later fix.** See [wrong clocks](../../ledger/wrong-clocks.md).
