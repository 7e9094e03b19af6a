# core6: A tablet kept listing an upgraded member as outdated

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** After a rolling upgrade from 0.2.0, a tablet that was not the relay had that problem for good.
- **Cause:** Only the member's report or connection cleared the mark, and a sibling gets neither.
- **Fix:** A device lists the problem for 45 s after each refused connection. A hub keeps it, since it gets every report.
- **Tests:** `only_a_confirmer_keeps_a_refusal_that_is_not_repeated`, and `upgraded_member_reported_as_old.py`, which fails without the fix.
- **Cost:** A device does not list an outdated member that has stopped dialing it.
- **The same in `/v1/fleet`:** `needs_upgrade` stayed set on that device until its restart. A device now sets it only while it lists the refusal. The script checks that too, and failed without the change.
