# lifecycle-5: a crash in `recover follow` loses the idempotency keys

- **Found by** a model tester.
- **Symptom:** a retried write counted twice.
- **Cause:** a start between the two renames created an empty `data/`, and the repeated command deleted the download.
- **Fix:** the complete download is first renamed to `followed-chain/staged-data`. A start installs it if there is no
  `data/`, and otherwise cancels the replacement.
- **Test:** `a_start_completes_an_interrupted_replacement_with_its_idempotency_keys`.
- **Cost:** one more rename.
