# wipes-4: a restored hub waited 60 s for an abandoned chain

- **Found by:** A model tester, on real processes.
- **Symptom:** The hub had the chosen chain but stayed `catching_up`, and no node reported two chains.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  The readiness target counted the excluded peers.
- **Fix:** The exclusion is reverted. The hub now refuses the abandoned chain by its hash, and its readiness ignores that peer.
- **Test:** `a_wiped_or_restored_hub_refuses_the_checkpoints_and_the_snapshot_of_an_abandoned_chain`.
- **Cost:** None.
