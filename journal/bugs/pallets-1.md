# pallets-1: a keyed retry applies after the recount that its rejected attempt requested, and the goods count twice

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A rejected entry that was no conflict left no record of its request.
- **Fix.** A second request row records it, and the retry flags its rows.
- **Test.** `retry_of_a_rejected_write_requests_a_recount`.
- **Cost.** One more row lookup for each keyed entry.
