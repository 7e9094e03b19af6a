# k13: limits of merging two chains

- **Found by:** The project's records.
- **Symptom:** A 0.1.0 device installed the other chain's snapshot and lost a confirmed write, as reproduced with that
  release's binary. A merged fork proof closed no log. A pruned device's bundle was refused after a change of hubs.
- **Cause:** 0.1.0 compares no chain. The merge dropped `closed_log`, and guessed the lost chain's confirmers.
- **Fix:** A 0.1.0 peer gets its next checkpoint before a snapshot is recommended, and closes the link if it does not
  fit. The merge closes the log. A pruned bundle continues a merged prefix ([operator-10](operator-10.md)). For a pruned
  relay, see [operator-8](operator-8.md).
- **Test:** `a_peer_that_compares_no_chain_gets_its_next_checkpoint_before_a_snapshot`,
  `a_merged_fork_proof_closes_its_log` and `a_pruned_bundle_is_verified_with_the_confirmers_of_the_merged_prefix`.
- **Cost:** A returning 0.1.0 device downloads one window of checkpoints that its snapshot replaces.
- **No fix:** A chain whose start every node has pruned cannot be merged: its entries exist nowhere. `choose-chain` and
  `follow` refuse, and the hubs can move to that chain
  (`known_issue_a_chain_whose_start_every_node_has_pruned_is_not_merged`).
- **Pruned relay:** It asks a 0.1.0 device for its last four checkpoints, compares their log ends with its chain state,
  and offers a snapshot only if they fit (`a_pruned_node_compares_the_last_checkpoints_of_a_peer_of_version_1`, and a run
  with that release's binary). This cannot work if the relay runs an earlier release, or was enrolled after the device's
  last checkpoint: 0.1.0 tells a non-member nothing, and looks like a new device.
- **Failed attempt:** For the relay that was enrolled later, a pruned node offered no snapshot to a 0.1.0 peer that reports
  no checkpoint. With one chain and that relay as its only peer, a 0.1.0 device then neither caught up nor uploaded its write
  in 70 s, against 0.3 s before. It learns that the relay is a member only through the snapshot, so nothing would end that
  stall. That breaks an ordinary upgrade, and was not kept. An older relay runs no code that a fix could change.
- **Report:** The relay recorded faults only for peers that compare chains, so it listed no problem for such a device.
  It now does. [disasters-1](disasters-1.md) has the cost of the comparison.
