# quorum-6: the scrub misses a deleted history file

- **Found by** a model tester, on real processes: a file that was deleted under each running hub in turn was on no hub after
  a rolling restart.
- **Cause.** The scrub read through cached descriptors. A hub that started with the gap still showed `current`.
- **Fix.** Each pass first closes the cached segments. A hub that starts with a gap shows `recovering` until its history is
  complete. It keeps voting, because it remembers its votes.
- **Tests.** `hub_changes::a_running_hub_refetches_a_deleted_history_file_that_it_has_open` and
  `a_hub_that_starts_without_a_history_file_is_not_current`.
- **Cost.** Up to four segments are indexed again per pass.
- **Later.** The active segment stays open, so the scrub missed its deletion. A node checks its path every 2 s, before
  sealing it and at a clean stop, and writes it again from the open file
  (`a_running_hub_writes_a_deleted_active_history_file_again`).
