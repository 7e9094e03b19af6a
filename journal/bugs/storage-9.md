# storage-9: a kill during a fast-forward took back confirmed receipts

- **Found by:** a model tester (`kill_in_fast_forward_loses_receipts.py`).
- **Symptom:** After an offline restart, a confirmed receipt and its idempotent retry were 503.
- **Cause:** The outcomes were only in unflushed layers. The next start installed the snapshot before it had replayed
  the checkpoints that give them.
- **Fix:** A fast-forward waits until the view has applied the stored chain. The installation then commits those
  outcomes with the new rows. See also [storage-2](storage-2.md).
- **Test:** `a_crash_during_a_fast_forward_keeps_the_confirmed_receipts`.
- **Cost:** A node applies the checkpoints that it already stores before it installs a snapshot.
