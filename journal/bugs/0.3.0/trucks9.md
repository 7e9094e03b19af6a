# trucks9: One fast clock among three hubs stopped the shares of a usable lot

A model tester found it on real processes.

- **How it showed.** The escrow owner took the lot for expired, so no tablet could issue it.
- **Cause.** A hub planned shares by its own clock alone.
- **Fix.** If it agrees with no other hub, it plans by the time on which most others, and at least two, agree.
- **Tests.** `fast_hub_clock_stops_shares.py`, which failed first, and `a_hub_takes_an_offset_only_from_two_peers_that_agree`.
- **Cost and limits.** That hub still stamps and prechecks its own writes by its own clock.
