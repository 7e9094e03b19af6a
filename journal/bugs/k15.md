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
- **Unconfirmed entries:** the first fix compared only checkpoint counts, so without a quorum a restored or wiped node still
  wrote before its own lost writes. It now waits 1 s and two round trips for its peers' announcements, and up to 30 s until
  its view has those entries. The test is `a_node_that_lost_data_regains_unconfirmed_entries_before_its_first_write`.
- **Without a reboot:** a backup that lacks no checkpoint matches the boot marker, so its restore started no wait. Every copied
  directory now does, also after a recursive `chown`. The test is
  `a_device_whose_files_are_restored_without_a_reboot_regains_unconfirmed_entries_first`.
- **Open:** a file system that is rolled back without a reboot is no copy, and equals a restart:
  `known_issue_a_restored_device_writes_before_it_regains_unconfirmed_entries`.
- **Not covered:** entries that no peer announces in that time, as while it still reports a quorum that it has just lost. A
  device that is offline, or cannot tell a restore from a reboot, must accept the write, so that case has no fix. Nor is a
  second restart during the wait covered, unless the marker still shows the loss.
