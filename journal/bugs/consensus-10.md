# consensus-10: A write stalled while the status said that confirmation works

- **Found by:** A model tester.
- **Symptom:** A write behind its hub's backlog was tentative for 40 s.
- **Cause:** The status listed known causes, and did not observe progress.
- **Fix:** It reports an own write that is unconfirmed for 20 s, and a lagging view that applies nothing for 20 s,
  unless it names a cause already.
- **Test:** kumo-sim `scenarios`: `a_write_that_stalls_behind_a_working_majority_is_reported_after_20_seconds`.
  kumo-replica: `a_view_that_lags_without_an_error_is_reported_after_20_seconds`.
- **Cost:** `confirmation_wait` is also set during a merge of writes that are older than 20 s.
