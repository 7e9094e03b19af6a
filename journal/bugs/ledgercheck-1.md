# ledgercheck-1: a repaired history stays in `problems`

- **Found by** a model tester, on real processes.
- **Symptom:** the status said that checkpoints "are refetched from peers" after the node had them again.
- **Cause:** it listed the report of the start unconditionally.
- **Fix:** it lists the loss only while the chain is shorter than before the damage.
- **Test:** `lost_checkpoints_are_listed_only_until_they_are_refetched`.
