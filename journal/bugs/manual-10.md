# manual-10: a wiped hub takes an abandoned chain (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** After `choose-chain`, a hub with an empty disk downloads the chain of a device that has yet to follow,
  and stays `catching_up`.
- **Cause:** An empty hub takes its chain from any peer, and the same hubs signed both.
- **Fix:** None. A restore relies on the same behaviour while every other hub is stopped, and the hub cannot tell the
  two cases apart. Preferring peers with a quorum for some seconds was not tried: by reading, the longer abandoned chain
  would then halt the hub. `follow` repairs the hub, and its refusal now names an export that works in that state.
- **Test:** `known_issue_a_wiped_hub_takes_the_chain_of_a_device_that_has_yet_to_follow`.
- **Cost:** None.
