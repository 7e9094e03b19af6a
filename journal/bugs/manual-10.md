# manual-10: a wiped hub takes an abandoned chain (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** After `choose-chain`, a hub with an empty disk downloads the chain of a device that has yet to follow,
  and stays `catching_up`.
- **Cause:** An empty hub takes its chain from any peer, and the same hubs signed both.
- **Fix:** None. A restore of all hubs from a device sends the same messages, so the hub cannot refuse them. `recover
  follow` repairs the hub. Running it automatically was not tried.
- **Failed attempt:** In 78ad66a, a hub that lost data looked for a hub with a majority for 5 s, and downloaded from no
  other peer while one was linked (`exclude_sources`). But recovery, chain comparison and readiness all assume that a
  hub downloads a linked peer's longer chain at once. [wipes-1](wipes-1.md), [2](wipes-2.md), [3](wipes-3.md) and
  [4](wipes-4.md) followed. They include lost confirmed writes and wrong answers, so the exclusion was reverted.
- **Kept:** Hubs repeat the choice of their chain to a hub that has caught up with it. That hub lost the record with its
  disk, so a longer abandoned chain would halt it.
- **Test:** `known_issue_a_wiped_hub_takes_the_chain_of_a_device_that_has_yet_to_follow`.
  `the_recipe_for_two_chains_keeps_every_write` covers the repeated choice, and stops its devices while the hub downloads.
- **Cost:** No hub's disk may be replaced until every node has followed.
