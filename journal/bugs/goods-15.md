# goods-15: a cancelled and accepted handoff leaves its source wrong and unnamed

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The acceptance's conflict omitted the recorded source, and a resolve ignored the cancellation. The goods model checked the books only after corrections.
- **Fix.** The conflict names its source, and resolving it flags that. The model also checks before any correction.
- **Test.** `resolved_acceptance_of_a_cancelled_offer_flags_its_source` in `ambiguities.rs`.
