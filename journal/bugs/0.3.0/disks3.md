# disks3: A fast-forward stopped the renewal of `origin`

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** After a fast-forward, a restore of any age went undetected, and the device issued its share twice.
- **Cause:** Renaming `next.tmp` set only its change time, so the node took itself for a copy.
- **Fix:** `DiskFileSystem::rename_file` updates both times before and after every rename.
- **Cost and limits:** Two system calls per rename.
- **Test:** `crates/kumo-node/src/origin.rs`: `a_file_that_the_storage_renames_is_no_copy`
