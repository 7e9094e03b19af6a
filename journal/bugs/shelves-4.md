# shelves-4: an unchecked cancellation disappears

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Refusals had no case for it.
- **Fix.** A refused end that has only a name flags both sites of the earlier and the next offer.
- **Test.** `saved_cancellation_flags_the_source_of_the_next_offer`.
