# hubs2: a full disk during `choose-chain` had the code `invalid_bundle`

A model tester saw it once, and another model reproduced it.

- **Cause.** The hub copies the bundle to its disk first, and every error of that copy counted as the bundle's.
- **Fix.** A lack of space, or a failure to record the merge's progress, is `storage_failed`.
- **Test.** `fault_tests/chain_recovery/full_disk_merge_is_invalid_bundle.py`.
