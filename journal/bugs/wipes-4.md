# wipes-4: a restored hub waited 60 s for an abandoned chain (open as manual-10)

- **Found by:** A model tester, on real processes.
- **Symptom:** The hub had the chosen chain but stayed `catching_up`, and no node reported two chains.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  The readiness target counted the excluded peers.
- **Fix:** The exclusion is reverted.
- **Test:** See manual-10: in this case the hub can now take the abandoned chain instead.
- **Cost:** manual-10 is fully open again.
