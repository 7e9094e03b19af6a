# restore8: A device whose disk was full at its upgrade did not start

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** It exited with "cannot access identity.json".
- **Cause:** Raising the format version needed a new file.
- **Fix:** On a full disk, the one digit is overwritten in place.
- **Cost and limits:** A copy-on-write file system may refuse that too. Only the script fills a disk.
- **Test:** `crates/kumo-node/src/data_format.rs`: `overwriting_the_version_changes_one_byte`
