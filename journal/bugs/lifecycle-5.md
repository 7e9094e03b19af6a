# lifecycle-5: a crash in `recover follow` loses the idempotency keys

- **Found by** a model tester.
- **Symptom:** a retried write counted twice.
- **Cause:** a start between the two renames created an empty `data/`, and the repeated command deleted the download.
- **Fix:** the file `followed-chain/is-staged` marks a complete download before the first rename. A start installs it if
  there is no `data/`, and otherwise cancels the replacement. A first version marked it by a third rename, which moved
  the crash of the tester's script out of the gap.
- **Test:** `a_start_completes_an_interrupted_replacement_with_its_idempotency_keys`.
- **Cost:** one more file and sync.
