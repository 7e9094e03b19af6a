# aged4: a hub with a gap in its history never reconciled

A model tester found it on 2dee6307.

- **How it showed.** A new row stayed 40 and flagged, and its card was `hub_busy`.
- **Cause.** The posting index starts at position 0.
- **Fix.** After a gap, the reconciler replays the later entries in memory, and decides the rows that need no earlier ones. An only hub answers `pruned` for a card.
- **Tests.** `reconciling_hubs.rs`: `an_only_hub_that_lacks_history_reconciles_later_counts`.
- **Cost and limits.** Each plan replays up to 2^22 entries. Such a hub has no cards or reports, and its devices get `hub_busy` for those.
  Its status has a notice with the cause and the remedy. So has that of every hub if none has the writer role: `the_status_says_that_no_hub_has_the_writer_role`.
