# holders-2: a refused waiver advises a removal first

- **Found by** a model tester, on real processes.
- **Symptom:** the advised removal rejected a waiting guaranteed issue as `writer_revoked`.
- **Cause:** the texts for an interrupted upload were not updated for `--destroyed`.
- **Fix:** the error names that option and puts the removal last. The status warns of the removal's effect.
- **Test:** `a_destroyed_writer_does_not_override_the_announcement_of_a_relay`.
- **Cost:** none.
