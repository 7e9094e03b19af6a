# k28: damage stopped writes until a restart, or left an offline device with no view

- **Found by:** the project's records (simulator, and by reading).
- **Symptom:** (1) A damaged block of unconfirmed entries, or a damaged checkpoint that no peer has, stopped all writes
  until an operator restarted the node. (2) An offline device that must replay a damaged checkpoint has no view.
- **Cause:** (1) Only opening the storage can work around that damage. (2) The rows depend on entries that the device no
  longer has.
- **Fix:** (1) `kumo serve` starts the node again in the same process, on the same addresses. An embedding program
  awaits `Node::wait_until_restart_needed`. A failed fsync still needs an operator. (2) **Open.**
- **Test:** (1) `a_running_node_resumes_writes_after_it_meets_a_damaged_block_of_its_wal`. (2)
  `known_issue_an_offline_device_that_must_replay_a_lost_checkpoint_has_no_view`.
- **Cost:** The API is closed for about 2 s during such a restart.
- **Notes:** No fix of (2) can give the right view: the entries exist only on peers. The device could discard its intact
  later checkpoints and serve the view before the damage. That was not built, because it destroys confirmed data, and
  the view could be months old. A view store to rebuild is no trigger by itself, nor with damage before the device's
  snapshot: `an_offline_device_rebuilds_its_view_from_its_history_or_its_snapshot`.
