# goods3: a leader with a site limit reconciled nothing

A model tester found it on 2dee6307.

- **How it showed.** A row stayed 40 and flagged, with a log warning every 30 s.
- **Cause.** One refused `conflict.correct` shared a write with every reconcile.
- **Fix.** The reconciler omits a refused operation, and saves the others. Under rules 6, a confirmer may correct the conflict of a count at any site.
- **Tests.** `reconciling_hubs.rs`: `a_refused_correction_blocks_no_reconcile`. `receipts.rs` in the ledger tests: `limited_confirmer_closes_the_conflict_of_a_count_at_another_site`.
