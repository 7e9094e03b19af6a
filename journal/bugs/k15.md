# K15: a node that lost data writes before it catches up

- **Found in** the project's records.
- **Symptom:** the first write after a restore was ordered before entries that the node had shown.
- **Cause:** a node with a view accepted writes at once. Only reads waited, and only for the boot marker.
- **Fix:** a start that finds damage, a copied directory or a disk behind its marker refuses reads and writes until it
  has the checkpoints of a ready peer. Without such a peer it serves after 5 s. It also gives up after 60 s without
  progress, or 10 minutes.
- **Tests:** `a_node_that_lost_data_catches_up_before_its_first_write` and
  `a_node_that_lost_data_and_reaches_no_peer_writes_after_its_search`.
- **Cost:** 503 `catching_up` for those times, at each start until the node has caught up.
- **Unconfirmed entries:** the first fix compared only checkpoint counts, so without a quorum a restored or wiped node still
  wrote before its own lost writes. It now waits 1 s and two round trips for its peers' announcements, and up to 30 s until
  its view has those entries. The test is `a_node_that_lost_data_regains_unconfirmed_entries_before_its_first_write`.
- **Without a reboot:** a backup that lacks no checkpoint matches the boot marker, so its restore started no wait. Every copied
  directory now does, also after a recursive `chown`. The test is
  `a_device_whose_files_are_restored_without_a_reboot_regains_unconfirmed_entries_first`.
- **A rolled-back file system** is no copy. The [storage nonce](../storage/restore-detection.md) and the synced position reveal it:
  `a_device_whose_file_system_is_rolled_back_without_a_reboot_regains_unconfirmed_entries_first`.
- **A restart during the wait** ended it, and the device issued the last pallet again. A record now lasts until the node has caught up:
  `a_restart_does_not_end_the_catch_up_after_a_restore`.
- **An offline device** must accept the write, so that case has no fix. It withholds `guaranteed`:
  `a_restored_device_guarantees_nothing_until_a_hub_answers`.
- **Not covered:** entries that no peer announces in that time, as while it still reports a quorum that it has just lost.
