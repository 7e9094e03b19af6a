# shelves9: two early acceptances that add up to the offer booked a false loss

A model tester found it. The fix of [week5](week5.md) had caused it.

- **How it showed.** A hub offers 100. An offline tablet without the offer accepts 70 and then 30. The merge booked a loss of
  30, and listed the second as an early receipt. If the offer was ordered last, there was no loss.
- **Cause.** The first acceptance ended the line, and the transit row was deleted. Nothing later could revise that inferred loss.
- **Fix.** A transit row keeps a record of the short receipt that has ended a line. A receipt records whether its writer saw an acceptance
  without its offer. If so, the rules withdraw the inferred loss, and the last acceptance ends the line. The reversal of an offer withdraws it too.
- **Rejected options.** Refusing the second acceptance: with `additional`, it booked the same loss. Withdrawing for any further receipt: the next trip of a weekly
  number would cancel a real loss. Keeping the record in the `R` row: the posting index lacks that table, so reports would differ from the losses.
- **Cost.** After a short receipt, the transit row stays for two periods, with about 40 bytes per short line. Lists of shipments scan those rows.
  The next dispatch of such a line gains 2 bytes if the receipt was an acceptance. A delivery that arrives whole gains nothing.
- **The fix's own regression.** The draft had recognized a second scan by the false early receipt of [K81](K81.md). It now compares the waybill with the record.
- **Tests.** `short_receipts.rs` in the ledger tests, of which seven failed first. `fault_tests/shipments/early_acceptance_in_parts_books_loss.py`.
