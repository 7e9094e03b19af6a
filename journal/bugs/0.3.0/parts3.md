# parts3: a concurrent last part kept a false loss

A model tester found it.

- **How it showed.** A part was amended from 6 to 60, while an offline tablet received 40 of 94. There were a loss and an early receipt of 54.
- **Cause.** The last receipt followed only a reduction of its dispatch.
- **Fix.** The record also sums the changes of earlier parts' `expected`, and the last receipt follows them in either order.
- **Tests.** `last_part_expects_less_after_a_concurrent_amendment_of_the_first` failed first. `fault_tests/shipments/concurrent_last_part_keeps_false_loss.py`.
