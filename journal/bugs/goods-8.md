# goods-8: a removed writer's deferred flag is never set

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** Only a correction set it.
- **Fix.** A resolve sets it too, and an entry that is no conflict defers nothing.
- **Test.** `resolved_count_of_a_removed_writer_requests_a_recount` in `ambiguities.rs`.
