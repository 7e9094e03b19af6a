# merges-3: links-4 still shows just after a removed hub is partitioned

- **Found by:** A model tester.
- **Symptom:** A hub is partitioned just before its removal. A removed device that meets it within 3 s sends it a
  member's later write.
- **Cause:** `send_proofs` trusts `quorum_distance`, which is stale until the hub detects the partition.
- **Fix:** None. The bug is open; there was no time for an attempt.
- **Test:** The tester's script `partitioned_hub_passes_membership_proof.py`, which depends on timing.
