# lifecycle-2: a hub votes after its marker's medium is unmounted

- **Found by** a model tester, on real processes: the medium returned with outdated votes, which vouched for a restored disk.
- **Cause.** Each vote created the marker again, under the mount point. A start without the medium did the same, if the data
  had a volume of its own.
- **Fix.** A process writes only to the device and inode of its first write. `data/has-durable-marker` makes a later start
  refuse a missing marker.
- **Tests.** `lost_disks::a_hub_neither_votes_nor_starts_without_the_medium_of_its_marker` (real processes).
- **Cost.** After replacing the medium, the operator creates the empty file that the error names.
