# Seed 916005805: a device stayed behind after its hub refused a damaged chunk

- **Found by** a sweep of the simulator, on 2bf44a22: "Liveness: node 4 has 11 of 21 checkpoints".
- **Symptom.** A relay on a slow link and the device behind it never caught up while nobody wrote.
- **Cause.** A refused request counted as a sent snapshot, so the hub continued the subscription after that snapshot. It then stopped
  recommending the snapshot, and the relay waited for the skipped checkpoints.
- **Fix.** A hub that no longer recommends the snapshot, for any reason, continues the subscription where it had skipped.
- **Test.** `a_device_catches_up_with_an_idle_database_after_a_hub_has_refused_a_damaged_chunk`, which fails without the fix.
- **Cost.** If a recommendation ends while the chunks are in transit, the peer gets some checkpoints that it does not need.
