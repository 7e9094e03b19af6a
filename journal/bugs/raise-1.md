# raise-1: an admin on an earlier release promotes an old node after the raise

- **Found by** a model tester, on real processes. The old hub later refused a checkpoint, and confirmation stopped.
- **Cause.** Only the admin's own build checked a promotion against the rules and the plan.
- **Fix.** This release marks a promotion that it has checked, by repeating its change. Under rules version 3, the hubs reject an
  entry that adds a hub without the mark, or that was written under another version. Old admins can still remove a key.
- **Rejected.** Ignoring an old admin's probes blocks its removals too, and a hub that lacks the raise would answer them. A new
  kind of change would not decode on earlier releases.
- **Test.** `a_promotion_applies_only_if_its_admin_checked_it_under_the_present_rules`.
- **Cost.** After the raise, only an upgraded admin adds hubs. A promotion that is concurrent with a raise must be repeated.
- **Limits.** Rules versions 1 and 2 are frozen, so a promotion that is confirmed between a raise's probes and the end of its
  checkpoint still applies. A request that lists one hub twice in a row has the mark on any release.
