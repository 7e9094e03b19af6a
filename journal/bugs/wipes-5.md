# wipes-5: an acknowledged WAL loss returned at each clean restart

- **Found by:** A model tester, on real processes.
- **Symptom:** After the only WAL segment was emptied and the loss acknowledged, each restart reported new damage, and
  the hub needed `trust-disk` again.
- **Cause:** Without a watermark, every earlier segment number counts as missing. Recovery names only the first segment
  of a gap, and compaction passed only that one, so each start found the next.
- **Fix:** One compaction step passes the whole gap.
- **Test:** `an_acknowledged_gap_of_several_wal_segments_is_not_reported_again`.
- **Cost:** None. The first report can still name a segment that was compacted long ago.
