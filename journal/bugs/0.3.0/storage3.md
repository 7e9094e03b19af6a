# storage3: a wiped escrow owner issued a delivery twice if its receipt was merged late

A model tester found it on real processes.

- **How it showed.** An offline owner issued a truck's delivery, was wiped, and reached a hub before the truck. The row had 100 units and no flag.
- **Cause.** The renewal flagged only the rows that had unreserved stock at that moment.
- **Fix.** Before a renewal or a takeover, the planner saves a notice with the loss's checkpoint count. The rules then flag each protected row that
  an older entry counts or gives unreserved stock. The planner flags the present rows only once that notice is confirmed.
- **Rejected on paper.** The renewal itself as the notice. A truck that returns with the owner is often ordered before it, and after its plan.
- **Tests.** `protected_rows.rs` in the ledger tests: `goods_that_a_restored_owner_may_have_seen_need_a_recount_whenever_they_are_merged`.
  `fault_tests/escrow/wiped_owner_spends_late_receipt_twice.py`.
- **Cost.** One more entry and confirmation per renewal. A camp that was offline at the loss flags its protected deliveries, also later ones.
  While any item is protected, each posting decodes its stock row twice.
