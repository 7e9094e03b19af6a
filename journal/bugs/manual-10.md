# manual-10: a wiped hub takes an abandoned chain (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** After `choose-chain`, a hub with an empty disk downloaded the chain of a device that had yet to follow,
  and stayed `catching_up`.
- **Cause:** An empty hub took its chain from any peer, and the same hubs signed both. It had also lost the record of
  the choice, so a longer abandoned chain would halt it.
- **Fix:** A node with a hub site that lost data looks for a hub with a majority for 5 s. While one is linked, it takes
  checkpoints and snapshots from no other peer, unless nothing arrives for 60 s. Those hubs repeat the choice to it once
  it has caught up.
- **Open:** If no hub with a majority answers within 5 s, the hub takes the chain of the device, and needs `recover
  follow`. A restore of all hubs from a device sends the same messages, so the hub cannot refuse it. Running `follow`
  automatically was not tried.
- **Test:** `a_wiped_hub_subscribes_to_a_device_only_if_it_finds_no_hub_with_a_majority`,
  `the_recipe_for_two_chains_keeps_every_write` and
  `known_issue_a_wiped_hub_takes_the_chain_of_a_device_that_has_yet_to_follow`.
- **Cost:** Without a majority, a wiped or restored hub starts its download 5 s later.
