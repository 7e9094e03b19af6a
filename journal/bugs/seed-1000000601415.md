# An empty WAL segment hid the truncation of the previous one

- **Found by** the simulator, with seed 1000000601415 on 77dd1f8.
- **Symptom.** A power loss left a new, empty segment. Damage truncated the previous one at a frame boundary. The node lost
  acknowledged writes, and reported nothing.
- **Cause.** A truncation was found by the next segment's watermark, which had not been synced, or by comparing the WAL's end
  with `integrity/synced-end`. The empty segment put that end past the synced position.
- **Fix.** Recovery compares the synced position with the length of its own segment.
- **Test.** `a_truncation_is_reported_although_an_unsynced_segment_follows`, which also crashes the next start at each call.
- **Cost.** None.
- **Original case.** On 77dd1f8 with this fix, the seed reports the damage and passes.
