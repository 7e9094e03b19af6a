# goods-4: an alias is accepted twice

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** The last delivery was stored under the offer's name, and looked up under the alias.
- **Fix.** The alias's waybill row points to that name, and the writer records it.
- **Test.** `alias_is_accepted_once` in `ambiguities.rs`.
