# fixes3: An adjustment with a future date takes other tablets' shares

- **Found by:** A model tester, on real processes of 2bcb908f. Release 0.3.0 does not have it.
- **Promise:** G19: each protected unit has one spender.
- **How it shows:** Two offline tablets each have 50 of a lot that expires in 30 days. One saves a `stock.adjust` of -80 whose `occurred_at` is a year ahead, without `override_escrow`. The other issues its 50. The merge leaves a shortfall of 30, and flags the row.
- **Cause:** `observe_outflows` in `prepare/outflow.rs` lets the disposal of an expired lot override the escrow. `get_day` takes the day from `occurred_at`, which may be in the future.
- **The same kind:** A writer can give an undated lot a past date, and then adjust away all shares. An offline holder does not know that date, and still gets `guaranteed`.
- **Script:** `fault_tests/escrow/future_adjustment_takes_other_shares.py`
- **Fix:** A client's date can only make the day of a disposal earlier. `future_date_takes_no_share_of_a_usable_lot` in `spenders.rs` tests it.
- **The past date:** Under rules 6, a date that had passed when a writer set it waives no share until an admin repeats it: `writer_that_backdates_a_lot_disposes_of_no_other_share` in `share_holders.rs`. A hold, or a date that passes later, still waives the share of a holder that has not received it. Such a disposal removes the goods, as an override does.
