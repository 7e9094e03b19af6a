# K57: A node that must replay a damaged checkpoint has no view (D36)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Fixed for a device that was a writer before the damaged checkpoint. Open for a hub, a former hub, and a device whose enrolment the gap includes.
- **Cause:** The view could not replay past the gap, and a write needs a view.
- **The two executions:** The lost checkpoint has an issue of 5 in one execution, and of 7 in the other. The remaining data is equal, so no view is right in both.
- **Fix:** After 30 s without a view and without a peer that is past the gap, a device renames the later segments to `.damaged`, and restarts with the checkpoints before the gap.
  That is the existing state after a damaged header: the status names the loss, and the device gives no guarantee and spends no protected stock until it has caught up. Its own unconfirmed writes stay saved.
- **Cost:** The device shows old figures, as a restored one does, and downloads the later checkpoints again. Until then its view also omits its unconfirmed writes that follow those in their log.
- **Review:** Another model ran four variants on real processes: unconfirmed writes in the same and in a new log, an item protected after the gap, and a reboot. Each also rebooted the device
  in that state. The timeout only starts the loss, and only the checkpoints end it. The device refused protected issues, named the loss, and timed out on `min_confirmed_length`.
  Retries under both kinds of key saved nothing, another body was a 422, and the final stock was exact. A retry whose entry was in the gap took 30 s to answer `catching_up`.
- **A wrong answer that the review found:** The receipt of an own confirmed write past the gap was a 404, as after a damaged header. It is now `catching_up`
  while the node lacks those checkpoints, for every unknown id. The script below failed first. Both checkers accept that answer only after a loss of data.
- **Cost for a library node:** Its storage stops until the application restarts it, as after other damage. Before, it resumed once a peer supplied the gap.
- **Failed attempt for an only hub:** The same code, without the exception for hubs. The hub saved a write, but served no reads, and its chain fell from 17 checkpoints to 0. No other node need have
  those, whereas a backup of the gap alone restores a hub that has kept them.
- **Wrong guess:** The view does not stop at the gap. It applies checkpoints in batches, so it can stop at any count before it.
- **Tests:** `fault_tests/storage/damaged_checkpoint_stops_offline_writes.py`, `an_offline_device_that_must_replay_a_lost_checkpoint_writes_on_the_earlier_ones`, `known_issue_an_only_hub_that_must_replay_a_lost_checkpoint_has_no_view`
