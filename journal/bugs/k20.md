# K20: an operation acts on another instance of its name

Found in the project's records. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** Instances had hashes of 5 to 21 bits, or none.
- **Fix, in [rules version 3](../ledger/ledger-rules-3.md),** which has the costs. They have 128-bit identities, also with UUID names.
- **Test.** `completion_of_a_task_with_a_uuid_name_leaves_an_equal_task_open` in `merges.rs`, under both versions.
- **Limit.** A legacy entry recorded only the short hash. It never acts on an instance that version 3 created, but can confuse two legacy ones.
