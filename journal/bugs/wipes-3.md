# wipes-3: a restored hub served its backup's stock

- **Found by:** A model tester, on real processes.
- **Symptom:** The hub was `ready` with its old view for 0.3 s, and issued stock that was gone.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  Its only peer became a member through the download, which started only when the search for members ended.
- **Fix:** The exclusion is reverted.
- **Test:** `a_restored_hub_first_shows_the_view_of_a_device_that_was_enrolled_after_its_backup`.
- **Cost:** manual-10 needed another fix.
