# week2: the conflict of a superseded count stayed open

A model tester found it on 2dee6307.

- **How it showed.** The row was right and unflagged, with an open `concurrent_count` conflict.
- **Cause.** The replay does not read a count that a later one had seen.
- **Fix.** A plan that decides rows scans the conflicts for their counts.
- **Tests.** `reconciling_hubs.rs`: `a_reconcile_closes_the_conflict_of_a_superseded_count`.
- **Cost and limits.** One scan of the conflicts per plan. A recount that no reconcile follows leaves the conflict to a clerk.
