# copies-1: hubs whose earlier data was renamed back confirmed without `trust-disk`

- **Found by** a model tester, on real processes, as another input of [choices-1](choices-1.md). After `recover follow`, `mv replaced-data-* data`
  without a reboot left the hubs `current`, and they issued the last 100 units again.
- **Cause.** Only a copy was distrusted for having higher votes than the marker. A renamed directory keeps its files' inodes, so it was no copy.
- **First fix.** A file beside the marker had the inode number of the last process's `data/`. It missed a rolled-back file system.
- **Fix.** The [storage nonce](../storage/restore-detection.md) replaces that file.
- **Test.** `a_hub_whose_replaced_data_is_renamed_back_is_not_current`.
