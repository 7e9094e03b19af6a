# clerks4: amending a dispatch after a part and a return booked a false loss

A model tester found it.

- **How it showed.** A dispatch of 100 was typed as 90, 30 were delivered, and the rest returned. The amendment took 10 more from the source, as a loss of the part.
- **Cause.** The draft read only the destination's card, so it took the part for the receipt that had ended the line.
- **Fix.** It also reads the source's card. If a return follows the last receipt, it refuses, as it does without a part.
- **Cost.** One more card read for the amendment of a received dispatch with a code.
- **Tests.** The tester saw the script fail: `fault_tests/shipments/amendment_after_return_books_loss.py`.
