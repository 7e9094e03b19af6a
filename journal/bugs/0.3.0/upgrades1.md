# upgrades1: an old conflict hid goods that had left a newly protected row

A model tester found it on dbf69b5f.

- **How it showed.** An issue of 50 of 100 units was an open conflict. After two periods, or after any waiver, the item was protected and shared in full: 150 units left, with no flag.
- **Cause.** For an outdated entry, the rules assume that it missed every count of its period. The planner took that for proof of a later count.
- **Fix.** The planner requests a recount unless a count is in a later period, or the row has more counts than the entry saw.
- **Tests.** `fault_tests/escrow/outdated_conflict_hides_missing_protected_stock.py`, also with `--waiver`. Both failed first.
- **Cost.** One needless recount, if the later count was in the same period and the row has forgotten its number.
