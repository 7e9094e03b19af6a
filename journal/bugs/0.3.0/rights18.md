# rights18: one refused automatic operation blocked all

A model tester found it on 2dee6307.

- **How it showed.** An unconfirmed transfer of one site kept an owner from giving shares at another.
- **Cause.** The automatic writer saved all or nothing.
- **Fix.** It drops only the refused operation, and the planner skips flagged rows.
- **Tests.** The script `pending_transfer_blocks_all_refills.py`.
- **Cost and limits.** The status does not name the dropped operation.
