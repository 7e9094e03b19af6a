# shelves-7: a corrected acceptance of a second truck flags nothing

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** It was taken for a duplicate until the second offer arrived.
- **Fix.** The correction of a duplicate by content flags the destination.
- **Test.** `corrected_duplicate_by_content_requests_a_recount`.
