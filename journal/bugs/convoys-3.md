# convoys-3: a refused retry reports a confirmed issue as "Not saved"

- **Found by** a model tester.
- **Symptom:** an issue lost its response, and the device was wiped. The node refused the retry for lack of stock, or of
  the `writer` role, and the console said "Not saved".
- **Cause:** the fix of [crew-1](crew-1.md) covered only an attempt whose key another request took. A refusal also proves
  nothing about an earlier request once the node may have lost its keys.
- **Fix:** `sendAttempt` checks every failed retry, from the banner or a dialog. The console says "Not saved" only if
  history has no similar entry, and the node's `run_id` is the one from before the first request.
- **Test:** `a refused retry after a wipe...` in `console/test/retries.test.js`.
- **Cost:** a field in the status, and two requests for each failed retry.
