# merges-3: a removed hub passed the membership proof just after a partition

- **Found by:** A model tester, on real processes.
- **Symptom:** A removed device that met it within 3 s sent it a member's later write.
- **Cause:** `send_proofs` trusted `quorum_distance`, which is stale until the hub detects the partition.
- **Fix:** A node gives the proof only after a round trip through a majority that began after the request.
- **Test:** `a_removed_device_uploads_nothing_to_a_hub_that_was_partitioned_just_before_its_removal`.
- **Cost:** One more round trip before such an upload.
