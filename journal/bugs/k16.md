# K16: a guaranteed issue is rejected

Found in the project's records. Rules version 3, the default, has the fix. Version 2 is frozen, and keeps the bug until the raise.

- **Cause.** It needed the reservation to be open at its position.
- **Fix, in [rules version 3](../ledger-rules-3.md),** which has the costs. An issue that its writer saw covered applies after a release or a restore. **No fix for a removal or demotion:** an offline holder cannot know of it, and applying its entries would let a stolen key write.
- **Test.** `guaranteed_issue_applies_after_a_release` in `merges.rs`, under both versions.
