# T20: the pruning test let a device grow by a third of a hub's rate

A model found it by reading the diffs. The total size varies by 8 MB with the phase of the history's segments, which the margin had to cover.

- **Fix:** each period also has limits that do not depend on the number of periods. At most one segment begins before the pruned position, which is exact at any phase.
  History has at most 16 MiB, the view 12 MiB, and all else 3 MiB. The measured maxima are 9.4, 9.9 and 2.5 MB. The earlier assertion remains.
- **Planted faults:** `a_leaked_segment_or_file_is_an_excess` in `crates/kumo-cli/tests/cluster/snapshots/pruning.rs`.
