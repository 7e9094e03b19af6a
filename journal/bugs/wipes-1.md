# wipes-1: restored hubs confirmed over the checkpoints of a linked device

- **Found by:** A model tester, on real processes.
- **Symptom:** After `trust-disk` on all hubs at once, another entry took a confirmed position.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  The linked hub ignored the device for 5 s, and the others formed a quorum at its old count.
- **Fix:** The exclusion is reverted.
- **Test:** `hubs_that_are_trusted_at_once_keep_the_checkpoints_of_a_linked_device` runs the case, and
  `a_restored_hub_subscribes_to_a_device_that_is_ahead_without_delay` fails with the exclusion.
- **Cost:** manual-10 needed another fix.
