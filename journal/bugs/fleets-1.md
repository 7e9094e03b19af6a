# fleets-1: a founder's image from before its first start confirms a second history

- **Found by** a model tester, on real processes. The fix of [contract-1](contract-1.md) caused it.
- **Symptom:** with `--planned-hubs 1`, the restored hub was `current` after 5 s. Its confirmed stock was 7, and a tablet's 100.
- **Cause:** the disk counted as rebooted, so the plan let it resume. Its chain names no device to wait for.
- **Fix:** a founder's first disk without a marker durably records a data loss. It serves its view and saves writes, but does not vote.
- **Test:** `a_first_disk_without_its_marker_does_not_resume_under_a_plan_of_one_hub`.
- **Cost:** a reboot between `init` and the first `serve` needs `trust-disk` under every plan.
