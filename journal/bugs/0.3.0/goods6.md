# goods6: amending a receipt whose loss was acknowledged hid the next loss

A model tester found it on 2dee6307.

- **How it showed.** The loss row went to -90, and a later loss of 60 was not listed. Excess goods did the same.
- **Cause.** The row is a signed sum, and lists show only positive ones.
- **Fix.** The draft of a receipt's amendment reduces the acknowledgments of the loss that it withdraws. Under rules 6 a new loss first resets a negative row, and excess goods post no loss.
- **Rejected option.** Clamping at the amendment: reversing the acknowledgment afterwards would invent a loss. Resetting the row while excess goods stay negative: amending a mistyped excess would invent one.
- **Open:** An acknowledgment names no receipt. A reversal, a bare `entry.amend` or a dispatch's amendment that withdraws an acknowledged loss therefore still takes it from a newer one that is already listed.
- **Tests.** `receipts.rs` in the ledger tests: `withdrawn_loss_that_was_acknowledged_hides_no_later_loss`, `excess_goods_cancel_no_loss`. `stock_repairs/deliveries.rs` in the interface tests: `amendment_of_a_receipt_withdraws_only_its_own_acknowledged_loss`.
