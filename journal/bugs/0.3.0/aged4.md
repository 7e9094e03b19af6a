# aged4: a hub with a gap in its history never reconciled

A model tester found it on 2dee6307.

- **How it showed.** A new row stayed 40 and flagged, and its card was `hub_busy`.
- **Cause.** The posting index starts at position 0.
- **Fix.** After a gap, the reconciler replays the later entries in memory, and decides the rows that need no earlier ones. An only hub answers `pruned` for a card.
- **Tests.** `reconciling_hubs.rs`: `an_only_hub_that_lacks_history_reconciles_later_counts`.
- **Cost and limits.** Each plan replays up to 2^22 entries. Open: such a hub has no cards or reports, its devices get `hub_busy` for those, and the status does not say so.
