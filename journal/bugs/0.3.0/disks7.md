# disks7: A damaged inode prevented every start

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** One flipped bit made `stat` and `open` fail with EBADMSG, and the node exited.
- **Cause:** Only reads treated a media error as lost data, and such a file cannot be deleted or replaced.
- **Fix:** Before the storage opens, the intact entries of such a directory move to a new one, so the file is merely missing. The next start continues an interrupted move.
- **Cost and limits:** One `stat` per file at each start. For a file directly in `data/`, that directory is replaced in the same way, and the node counts as restored. Open: that fails if `data/` is a mount point, and a directory that cannot be listed is not worked around. The test simulates the failing `stat`; only the script used ext4.
- **Test:** `crates/kumo-node/src/damaged_inodes.rs`: `only_intact_files_remain_also_after_an_interrupted_move`
- **Expected failure.** `fault_tests/storage/damaged_inode_in_mounted_data.py` shows what remains.
