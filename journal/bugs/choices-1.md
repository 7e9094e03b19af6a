# choices-1: hubs that were restored after `recover follow` confirmed without `trust-disk`

- **Found by** a model tester, on real processes. The hubs had moved to another chain, and an earlier backup was restored without a reboot.
  They were `current`, and confirmed a second issue of the last 100 units.
- **Cause.** If the marker had votes, only their ballots decided. `follow` restarts the ballots, so those of the backup were higher.
- **Fix.** A start deletes the marker's votes if the chain is shorter than the marker says, or if copied files have higher votes than it.
- **Test.** `a_backup_with_higher_ballots_than_the_marker_is_not_current`.
- **Cost.** Such a hub is `recovering` until it has caught up. That includes one that crashed just before it wrote its marker, and was then copied.
