# manual-10: a wiped hub took an abandoned chain

- **Found by:** A model tester, on real processes.
- **Symptom:** After `choose-chain`, a hub with an empty disk downloads the chain of a device that has yet to follow,
  and stays `catching_up`.
- **Cause:** An empty hub takes its chain from any peer, and the same hubs signed both.
- **Fix:** `choose-chain` has each hub store the first checkpoint in which its chain differs, beside its growth record.
  A hub that lacks that checkpoint refuses a peer with another one at its index, or with a snapshot whose logs contradict
  it, and reports two chains. No timeout is involved, and no other peer is delayed.
- **Obsolete record:** A hub with a majority and a bundle override it. The hub deletes it once it votes without that
  checkpoint or has another one, and so does `recover follow`.
- **No fix:** A new machine with the hub's old key has no record. If it reaches only the device, its disk and its messages
  equal those of a restore of all hubs from that device, which must succeed. The same holds before `choose-chain`, and for all
  but the last of several splits.
- **Repair:** A hub with a quorum and a record of the operator's choice says so to each hub of another chain. A receiver that has not
  voted since it lost its data stops, runs `recover follow` and starts again. That refuses to drop a write, so a false message loses nothing. A
  quorum alone is no reason to follow: before the choice, the copy may be the chain that the operator keeps.
- **Failed attempt:** In 78ad66a, a hub that lost data looked for a hub with a majority for 5 s, and downloaded from no
  other peer while one was linked (`exclude_sources`). But recovery, chain comparison and readiness all assume that a
  hub downloads a linked peer's longer chain at once. [wipes-1](wipes-1.md), [2](wipes-2.md), [3](wipes-3.md) and
  [4](wipes-4.md) followed. They include lost confirmed writes and wrong answers, so the exclusion was reverted.
- **Kept:** Hubs repeat the choice of their chain to a hub that has caught up with it. That hub lost the record with its
  disk, so a longer abandoned chain would halt it.
- **Test:** `a_wiped_or_restored_hub_refuses_the_checkpoints_and_the_snapshot_of_an_abandoned_chain`,
  `hubs_that_lose_the_chosen_chain_confirm_another_one`,
  `a_new_machine_that_has_copied_the_abandoned_chain_follows_the_majority_by_itself`, and
  `known_issue_a_hub_without_its_choice_record_takes_the_chain_of_a_device_that_has_yet_to_follow`.
- **Cost:** One file, and one operator request that earlier releases ignore.
