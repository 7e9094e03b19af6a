# Seed 1911002958: a readmitted device waited 30 s for a snapshot

- **Found by** a sweep of the simulator, on 18ce523. It also fails on a9246189.
- **Symptom.** A device lacked 31 checkpoints that its relay had, with no fault.
- **Cause.** The [fix for seed 1000201380](seed-1000201380.md) was incomplete. A download gave up a source that reported the device as
  removed, but asked it again after 5 s, and looked only at its latest report. The relay dropped that request, and its next report
  named the device as a member. Only the stall timeout ended the wait. Two reports between two polls had the same effect.
- **Fix.** A download asks no peer that reports it as removed. It gives up a request if any such report has arrived since.
- **Tests.** `a_readmitted_device_repeats_a_snapshot_request_that_its_relay_ignored` and
  `a_request_is_repeated_after_its_source_has_reported_this_node_as_removed`. Both fail without the fix.
- **Cost.** None.
