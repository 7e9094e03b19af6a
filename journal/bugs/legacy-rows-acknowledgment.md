# Acknowledging lost writes also discards the legacy rows

- **Found by** a model tester, as a lead from reading. A test on real processes confirmed it.
- **Symptom:** a restored hub reported lost writes and waited for the [legacy rows](../ledger/legacy-rows.md). `kumo storage acknowledge-loss`,
  which the manual prescribes for lost writes, made it choose without those rows, although a bundle had them. That changes confirmed outcomes.
- **Cause:** one request had both effects.
- **Fix:** only `--legacy-rows` ends that wait. Skipping the second effect while the status has lost writes was rejected, since a repeated
  command, or one on another hub, would still have it.
- **Test:** `acknowledging_lost_writes_does_not_end_the_wait_for_the_rows`.
- **Cost:** one more option.
