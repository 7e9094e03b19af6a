# trips6: after an amended dispatch, a reduced part left goods in transit

A model tester found it.

- **How it showed.** 10 stayed in transit, although all had arrived.
- **Cause.** The record's sum of increases included an amendment that the last receipt had seen.
- **Fix.** A receipt that ends its line resets that sum.
- **Tests.** `last_part_follows_a_reduced_part_after_an_amendment_of_the_dispatch` failed first. `fault_tests/shipments/reduced_part_stays_in_transit.py`.
