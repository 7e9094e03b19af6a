# network-1: valid writes put nodes into a crash loop

- **Found by** a model tester.
- **Symptom:** after about 13,000 unconfirmed writes with different checkpoint counts, a device or hub aborted with
  `runs exceed the limits of a batch`, and again at each start. So did a bundle export after a membership change.
- **Cause:** spills and transfers counted logs, and assumed that each log's runs merge. Runs with different checkpoint
  counts may not.
- **Fix:** a spill plan counts groups of runs that can merge, and a transfer counts stored runs. The same review found
  that a coded upload could exceed a batch's entry limit with a run of 262,144 empty entries, so it now counts entries.
- **Not a bug:** `forks.rs` was suspected of encoding a whole losing branch. `select_evidence` already keeps one batch
  of it, as `the_evidence_of_a_long_branch_reaches_the_confirmed_length` shows.
- **Tests:** `kumo-order/src/tests/run_limits.rs`.
- **Cost:** one transfer merges at most 12,000 stored runs.
- **Old data:** for each of the three triggers, the nodes that 0dcaae3 had aborted opened with the fixed build, and the
  last acknowledged write was confirmed.
