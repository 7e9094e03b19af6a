# goods3: a leader with a site limit reconciled nothing

A model tester found it on 2dee6307.

- **How it showed.** A row stayed 40 and flagged, with a log warning every 30 s.
- **Cause.** One refused `conflict.correct` shared a write with every reconcile.
- **Fix.** The reconciler omits a refused operation, and saves the others.
- **Tests.** `reconciling_hubs.rs`: `a_refused_correction_blocks_no_reconcile`.
- **Cost and limits.** Open: the other site's conflict waits for a clerk or another leader, and only the log names the refusal.
