# goods6: amending a receipt whose loss was acknowledged hid the next loss

A model tester found it on 2dee6307.

- **How it showed.** The loss row went to -90, and a later loss of 60 was not listed. Excess goods did the same.
- **Cause.** The row is a signed sum, and lists show only positive ones.
- **Fix.** Under rules 6, excess goods post no loss. The first acknowledgment or withdrawal of a loss row creates a row of its parts, each with
  its receipt and its acknowledgment. A withdrawal takes only that receipt's parts, and the reversal of an acknowledgment reopens only its own.
  An acknowledgment records the losses that its writer saw, so a repeated one is a conflict instead of covering a newer loss.
  For acknowledgments of rules 5, the draft of an amendment reduces them.
- **Rejected options.** Clamping at the amendment: reversing the acknowledgment afterwards would invent a loss. Reducing the acknowledgment only in the draft, which was
  the first fix: a reversal, a bare `entry.amend` and an offline amendment still hid the newer loss. Storing every short receipt's id: 20 bytes in rows that nobody acknowledges.
- **Cost.** Up to 64 parts of 20 to 40 bytes for two periods, and 2 to 4 bytes in each acknowledgment.
- **Limit, until [upgrades6](upgrades6.md).** After two idle periods the parts are forgotten. A decision on such an old receipt can take a newer loss, and flags the stock row.
- **Tests.** `losses.rs` in the ledger tests, of which five failed first. `receipts.rs`: `withdrawn_loss_that_was_acknowledged_hides_no_later_loss`, `excess_goods_cancel_no_loss`.
  `stock_repairs/deliveries.rs` in the interface tests: `amendment_of_a_receipt_withdraws_only_its_own_acknowledged_loss`.
