# parts6: an increased dispatch did not amend a concurrent receipt

A model tester found it.

- **How it showed.** 100 were typed as 10 and amended. An offline tablet had received 100 of 10, and 90 stayed in transit.
- **Cause.** A receipt never expected more than it had stated.
- **Fix.** It does if it has excess goods, and exactly the increase remains in transit. A receipt of 10 of 10 may be a part, so the rest stays there.
- **Tests.** `receipt_with_excess_goods_follows_an_increased_dispatch` failed first. `fault_tests/shipments/increased_dispatch_stays_in_transit.py`.
