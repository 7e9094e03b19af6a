# seed-1000201380: a snapshot download waited 30 s for a relay that ignored it

- **Found by:** the simulator, on commit 666d434.
- **Symptom:** A device lacked 16 checkpoints that its relay had, with no fault.
- **Cause:** The relay offered a snapshot, and then fast-forwarded into a range in which the device was removed. It
  ignored the request that arrived before a later checkpoint added the device again.
- **Fix:** A download gives up a source that reports this node as removed, and retries after 5 s.
- **Test:** `a_download_does_not_wait_for_a_source_that_reports_this_node_as_removed`. The seed passes on that commit
  with the fix.
- **Cost:** None.
