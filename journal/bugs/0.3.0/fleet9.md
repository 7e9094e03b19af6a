# fleet9: In an upgraded database, a linked device could not amend a pruned receipt upwards

A model tester found it on f08ab6ee.

- **How it showed.** `pruned`, although the device had a quorum.
- **Cause.** The draft searched local history for acknowledgments of earlier rules. The search for a later trip of a partial
  delivery had the same fault.
- **Fix.** Both use `SuccessorSearch`, which a hub answers if the device has pruned the entries. The search for
  acknowledgments ends at once for a receipt of rules 6.
- **Tests.** `upgraded_device_cannot_amend_loss.py` and `pruned_device_drafts_like_hub.py`.
- **Cost and limits.** A new query, which a hub of release 0.3.0 fails.
