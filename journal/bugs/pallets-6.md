# pallets-6: the keyed retry of a decision is `not_found` instead of `duplicate`

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The fix of [raise-6](raise-6.md) removed the request from such entries.
- **Fix.** They carry a request again, whose hash includes the operation.
- **Test.** `retry_of_a_resolution_is_a_duplicate`.
- **Cost.** One request row for each keyed decision.
