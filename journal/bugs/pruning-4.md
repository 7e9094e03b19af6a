# pruning-4: a concurrent import makes an intact bundle invalid

- **Found by** a model tester.
- **Symptom:** an import got 400 `invalid_bundle` if another ran between two of its records.
- **Cause:** all imports shared one list of the checkpoints that wait for a certificate.
- **Fix:** each record leaves its own list, and the record that follows it by hash takes it. A lock would have let one
  stalled upload block every import.
- **Test:** `imports_whose_records_alternate_do_not_discard_each_others_checkpoints`.
- **Cost:** none. The lists share the former limit of 96 MiB.
