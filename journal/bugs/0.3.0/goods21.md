# goods21: one stopped hub stopped reconciliation

A model tester found it on 2dee6307.

- **How it showed.** With a leader that lacks the writer role, a row stayed 40 and flagged.
- **Cause.** Only the first confirmer with that role reconciled.
- **Fix.** Each does, 10 s after the one before it. No hub replaces the uncertain estimate of another, so hubs with different clock samples do not alternate.
- **Tests.** `reconciling_hubs.rs`: `each_hub_with_the_writer_role_reconciles_for_a_leader_without_it`.
- **Cost and limits.** Each stopped hub delays a reconcile by 10 s.
