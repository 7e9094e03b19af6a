# copies-1: hubs whose earlier data was renamed back confirmed without `trust-disk`

- **Found by** a model tester, on real processes, as another input of [choices-1](choices-1.md). After `recover follow`, `mv replaced-data-* data`
  without a reboot left the hubs `current`, and they issued the last 100 units again.
- **Cause.** Only a copy was distrusted for having higher votes than the marker. A renamed directory keeps its files' inodes, so it was no copy.
- **Fix.** A file beside the marker has the inode number of the last process's `data/`. Any other directory counts as a copy.
- **Test.** `a_hub_whose_replaced_data_is_renamed_back_is_not_current`.
- **Cost.** One more small file in the runtime directory, written at each start.
- **Not covered**, from reading: a rollback of the whole file system to a state before `recover follow` or `trust-disk`, without a reboot,
  if that state has a longer chain and higher ballots. It keeps every inode number.
