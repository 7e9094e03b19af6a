# clients7: a recognized retry flagged correct rows

A model tester found it on 55247d0b.

- **How it showed.** A wiped tablet retried a receipt, and got `duplicate`. Both sites were flagged, which stopped the depot's protected stock.
- **Cause.** The retry was prepared on a view with its first attempt, and the rules applied its causes and counters as for any rejected entry.
- **Fix.** A node prepares a retry again once it has recognized it. Under rules 6 it then records the cause `possible_retry`, and such a `duplicate` changes no row and has no posting.
- **Rejected option.** Keeping the counters and dropping only the causes. A repeated count would then still make later amendments post nothing. The mark leaves a 0.3.0 backlog's counters as they were.
- **Cost.** 2 bytes per operation of such a retry.
- **Test.** The script `duplicate_receipt_stops_protected_stock.py`.
