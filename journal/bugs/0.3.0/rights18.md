# rights18: one refused automatic operation blocked all

A model tester found it on 2dee6307.

- **How it showed.** An unconfirmed transfer of one site kept an owner from giving shares at another.
- **Cause.** The automatic writer saved all or nothing.
- **Fix.** It drops only the refused operation, and the planner skips flagged rows.
- **Tests.** `protected_stock.rs` in the interface tests: `unconfirmed_transfer_of_one_site_stops_no_refill_of_another`.
- **Cost and limits.** The status does not name the dropped operation.
