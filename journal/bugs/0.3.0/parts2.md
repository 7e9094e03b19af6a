# parts2: amending a part after the last part kept a false loss

A model tester found it.

- **How it showed.** A part of 60 was typed as 6, and the last 40 expected 94. After the amendment, 54 stayed lost.
- **Cause.** The draft recognized a part only by goods in transit.
- **Fix.** It also does if the line's record has a later receipt with the opposite error. The rules then amend that receipt, as in [parts3](parts3.md).
- **Cost.** A receipt with excess goods has a record for two periods.
- **Rejected option.** Reading the card: each amendment of a whole receipt would search history.
- **Tests.** `last_part_expects_more_after_a_reduction_of_the_first` covers the rules. The tester saw the script fail: `fault_tests/shipments/amended_part_keeps_loss_of_last_part.py`.
