# pruning-1: after a fast-forward, the `reorder` event starts too late

- **Found by** a model tester, on real processes with no fault. 0dcaae3 has it too.
- **Symptom:** a client that mirrors the order kept 72,001 replaced entries as confirmed.
- **Cause:** discarding the overlay reported the start of its window, which follows any spilled or unrecorded entries.
- **Fix:** it reports that every unconfirmed entry may have changed, with no list of outcomes.
- **Failed attempt:** reporting that even for an overlay that never had entries gave a linear history a reorder.
- **Test:** `a_fast_forward_reports_that_every_unconfirmed_entry_may_have_changed`.
- **Cost:** a client may read the tail again when nothing in it changed.
