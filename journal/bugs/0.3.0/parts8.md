# parts8: after 64 further losses, a withdrawal removed another loss

A model tester found it.

- **How it showed.** Amending a receipt whose loss was acknowledged removed an open loss of 7.
- **Cause.** A row with more than 64 parts forgot the receipts of the oldest, also of open ones.
- **Fix.** It forgets acknowledged parts first, and keeps 512.
- **Cost.** Up to about 20 KB for such a row, instead of 2.5 KB.
- **Open.** The cause remains beyond 512 open losses in one row, since a row needs a limit.
- **Tests.** `withdrawal_of_an_acknowledged_loss_leaves_512_open_ones` failed first. `known_issue_a_withdrawal_takes_the_oldest_of_more_than_512_open_losses`. `fault_tests/parts/old_receipt_withdraws_other_loss.py`.
