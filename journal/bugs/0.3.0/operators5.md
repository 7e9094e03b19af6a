# operators5: `recover follow` cannot replace a `data/` that is a mount point (open)

A model tester found it. Release 0.3.0 has it too.

- **How it shows.** The command fails with "Device or resource busy" after its download, and changes nothing. If `data/` is a symbolic link, it succeeds,
  and the new data is on the volume of the node's directory.
- **Cause.** One rename of `data/` is what makes the replacement atomic.
- **Options, judged by reading; none was built.** Moving the entries within `data/` needs a journal of two phases, which every command that opens the storage
  must obey after a crash. It also changes the times by which a node recognizes a restored copy, and the unmerged bundle and its record would cross
  volumes. A mistake there loses data, whereas the present failure loses none. The erasure of a removed node renames `data/` too, and was not tried on a mount point.
- **Test.** `fault_tests/chain_recovery/follow_fails_on_mounted_data.py` is an expected failure, also with `--link`.
