# bounds-4: a lagging admin completes a withdrawn promotion

- **Found by** a model tester, attacking the fix for [consensus-7](consensus-7.md) with an admin that was offline during the withdrawal.
- **Cause.** A retry kept the checkpoint count of the first attempt, and so compared a stale membership.
- **Fix.** A pending promotion has an empty entry confirmed before its change, as an invitation does. That costs one confirmation.
- **Test.** `stale_changes::a_pending_promotion_is_not_appended_by_an_admin_that_lacks_its_withdrawal` (simulator).
