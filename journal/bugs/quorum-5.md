# quorum-5: a wipe erases the knowledge of the durable marker

- **Found by** a model tester, on real processes: a wiped hub started without its marker's medium, whose outdated marker
  later vouched for a restored disk.
- **Cause.** The flag that requires the marker was in `data/`.
- **Fix.** A used key with no WAL directory also requires the marker. A flag beside `data/` would not survive a new disk.
- **Tests.** `lost_disks::a_hub_neither_votes_nor_starts_without_the_medium_of_its_marker`.
- **Cost.** A wiped hub with a new medium needs the empty file that the error names.
- **Later.** A backup from before the marker was enabled looked like its first use. A copy of the flag is therefore kept
  beside the growth record (`a_backup_from_before_the_durable_marker_does_not_start_without_its_medium`).
