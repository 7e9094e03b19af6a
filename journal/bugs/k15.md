# K15: a node that lost data writes before it catches up

- **Found in** the project's records.
- **Symptom:** the first write after a restore was ordered before entries that the node had shown.
- **Cause:** a node with a view accepted writes at once. Only reads waited, and only for the boot marker.
- **Fix:** a start that finds damage, a copied directory or a disk behind its marker refuses reads and writes until it
  has the checkpoints of a ready peer. Without such a peer it serves after 5 s. It also gives up after 60 s without
  progress, or 10 minutes.
- **Tests:** `a_node_that_lost_data_catches_up_before_its_first_write` and
  `a_node_that_lost_data_and_reaches_no_peer_writes_after_its_search`.
- **Cost:** 503 `catching_up` for those times, once after each loss.
- **Not covered:** unconfirmed entries that the node had shown, and a second restart before it has caught up, unless the
  marker still shows the loss. A device that is offline, or cannot tell a restore from a reboot, must accept the write,
  so that case has no fix.
- **Open:** `known_issue_a_restored_device_writes_before_it_regains_unconfirmed_entries` shows the first case. The wait
  compares only checkpoint counts, and no fix was tried, for lack of time. The second restart did not reproduce in the
  simulator, after a restore or a truncated history, with or without a power loss.
