# storage-7: one flipped WAL bit hid an offline view

- **Found by:** a model tester (`wal_bit_flip_hides_view.py`).
- **Symptom:** A device with a complete view stayed `catching_up` until it reached a peer.
- **Cause:** Compaction copies the record that the node has a view, and its fallback, into one frame.
- **Fix:** The empty file `has-view` is a copy outside the WAL, so it also outlasts a bad sector or a deleted WAL. A
  start with no chain removes it.
- **Test:** `an_offline_device_keeps_working_after_its_wal_has_lost_every_record`.
- **Cost:** None.
- **Notes:** Inferring it from the stored view was rejected: a wiped node that is half way through its catch-up has a
  stored view too, and must not answer yet.
