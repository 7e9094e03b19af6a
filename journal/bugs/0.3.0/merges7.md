# merges7: A crash during the replacement of a site index lost the offline reports

- **Found by:** A model tester.
- **How it showed:** An upgraded tablet was killed while it installed its new site index. Offline, its site's report then answered `pruned`.
- **Cause:** The old runs were deleted before the new one was written.
- **Fix:** The new run is synced and renamed first, and the others are deleted then. After a crash in between, the index is still marked as outdated, and the download is installed again.
- **Cost:** Both indexes are on the disk for a moment.
- **Test:** `fault_tests/storage/crash_loses_replaced_site_index.py`, which failed first.
