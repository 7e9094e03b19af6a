# intake-3: a removed device showed a confirmed, applied issue as rejected

- **Found by:** A model tester, on real processes.
- **Symptom:** After its revocation, a device listed the issue as a conflict, so its crew could enter it again.
- **Cause:** The fix of [K25](k25-removed-device.md) forced the hubs' rejections, but still executed the entries that they
  had applied. The view rejected its duplicate acceptance and lacked the winning one, so the issue found no stock. Both
  checkers replayed the same way.
- **Fix:** A revocation states from which index of each log its rejections are complete. Any other entry in that range is
  applied. If the device's rows would reject it, it changes no row. Both checkers now require the confirmed outcome.
- **Rejected:** Undoing that fix, which would again show rejected writes as applied. Sending the missing entries gives a removed key newer data.
- **Test:** `a_removed_device_keeps_an_applied_issue_that_follows_its_rejected_acceptance`,
  `a_removed_device_shows_an_issue_as_applied_that_only_its_own_view_rejected`, and
  `revocation_with_a_rejection_of_an_applied_entry_violates_p4` for the record checker.
- **Cost:** One index per log in a revocation. The device's stock omits such an entry, as it omits all that it may not receive.
