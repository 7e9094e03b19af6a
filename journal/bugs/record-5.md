# record-5: a device with a truncated history said that it was not a writer

- **Found by:** a model tester (`damaged_history_revokes_writer.py`).
- **Symptom:** `state: ready`, 403 `not_writer`, and `writer_revoked` for a saved write.
- **Cause:** A disk that once had a view started as writable, also if its chain now ended before the node got its role.
- **Fix:** While checkpoints are lost, a node starts as `catching_up` if its chain lacks its membership, or the writer
  role with which it has written. A write that lacks the role is then `catching_up` too.
- **Test:** `a_device_whose_history_has_lost_its_writer_role_catches_up_first`.
- **Cost:** Such a device serves no reads until it reaches a peer or imports a bundle.
