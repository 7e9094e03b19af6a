# A write on a lagging view follows a staged membership change

- **Found by** a model, by reading, and reproduced in the simulator.
- **Symptom:** an admin's node saved a membership change that waited for a forked log. A write on its view from before the
  fork's discard then waited for that change, although the view had no cause for a staged write. No outcome was wrong.
- **Cause:** every later write named a staged change, whatever its view. Withdrawn entries had the [same mistake](seed-1000900043.md).
- **Fix:** only a view with the checkpoints of the change names it, and the change is answered once the view has those.
- **Test:** `a_write_on_a_view_from_before_a_discard_names_no_staged_change`.
- **Checker:** it recognized a staged change only while that was unconfirmed in storage, and so rejected a view that trailed
  its confirmation. It now also knows the node's acknowledged changes.
- **Cost:** the reply to a staged change waits for the view, as that to any other change does.
