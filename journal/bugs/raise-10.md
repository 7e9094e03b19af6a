# raise-10: the automatic raise stops the writes of a site that uses only bundles

- **Found by** a model tester. It was a regression of [rules-guard](rules-guard.md).
- **Cause:** the raise ignored a device with no link for 7 days, as probably lost.
- **Fix:** that timeout is gone. A hub's status names the members to upgrade or remove.
- **Test:** `only_an_explicit_report_of_the_newest_version_allows_the_upgrade`.
- **Cost:** a lost tablet delays the automatic raise until it is removed. A fleet with a bundle-only site needs `kumo rules upgrade`.
