# wipes-3: a restored hub served its backup's stock

- **Found by:** A model tester, on real processes.
- **Symptom:** The hub was `ready` with its old view for 0.3 s, and issued stock that was gone.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  Its only peer became a member through the download, which started only when the search for members ended.
- **Fix:** The exclusion is reverted.
- **Test:** The tester's script only; the project has no test of this case.
- **Cost:** manual-10 is fully open again.
