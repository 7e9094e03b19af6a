# parts8: after 64 further losses, a withdrawal removed another loss

A model tester found it.

- **How it showed.** Amending a receipt whose loss was acknowledged removed an open loss of 7.
- **Cause.** A row with more than 64 parts forgot the receipts of the oldest, also of open ones.
- **Fix.** It forgets acknowledged parts first, and keeps 512.
- **Cost.** Up to about 20 KB for such a row, instead of 2.5 KB.
- **Beyond 512 open losses.** Open and acknowledged parts now have 512 each, so an unknown receipt has only one kind, in up to 40 KB. Once the row has forgotten both kinds,
  a withdrawal flags it. So does a reversal that takes a loss from before rules 6. The former expected failure passes.
- **Tests.** `withdrawal_of_an_acknowledged_loss_leaves_512_open_ones` failed first. `withdrawal_of_an_acknowledged_loss_leaves_more_than_512_open_ones`, `withdrawal_flags_a_row_that_has_forgotten_acknowledged_and_open_losses`. `fault_tests/shipments/old_receipt_withdraws_other_loss.py`.
- **Expected failure.** `fault_tests/shipments/forgotten_loss_withdraws_other_loss.py` shows what remains.
