# sectors-1: a demoted offline reader with a truncated history served no reads

- **Found by:** a model tester (`demoted_reader_has_no_view.py`).
- **Symptom:** The device stayed `catching_up`, although its chain had its correct role.
- **Cause:** The fix of record-5 took any former writer without the writer role for one whose promotion was lost.
- **Fix:** The view is usable if the chain reaches the checkpoint count of the node's last write, and once gave it the
  writer role.
- **Test:** `a_demoted_offline_device_keeps_its_view_after_it_loses_later_checkpoints`.
- **Cost:** None.
- **Notes:** A device without the `WrittenChain` record cannot tell the two cases apart, and still catches up first.
