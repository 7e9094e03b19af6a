# seed-5000987: a hub skipped the checkpoints that a copy of a device had

- **Found by:** the simulator, on commit 666d434.
- **Symptom:** A device stayed at 20 of 26 checkpoints, although it was linked to a hub.
- **Cause:** The hub presumed 22 checkpoints for that link, and sent from there even after a new subscription at 20. A
  forwarded certificate raises that count by key, and a copy of the device was linked to another hub.
- **Fix:** A subscription overrides the count that was presumed before it.
- **Test:** `a_subscription_overrides_a_checkpoint_count_that_a_copy_of_the_peer_has_shown`. The seed passes on that
  commit with the fix.
- **Cost:** None.
