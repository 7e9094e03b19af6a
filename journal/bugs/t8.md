# T8: the pruning test no longer replayed a large backlog

- **Found by** the project's records (7378460).
- **Fix.** The old workload and its limits on disk use run again, beside the newer one:
  `a_device_that_returns_to_large_backlogs_prunes_so_that_its_disk_does_not_grow`.
- **Replaced.** The old test also required that the device never fast-forwards. A hub rightly sends changed rows over a link
  that it measures as slow, which happened in 1 of 10 runs on a loaded machine. The simulator's
  `a_device_that_replays_large_backlogs_prunes_each_of_them` forces the replay, and requires pruning within 10 s.
- **On real processes.** `a_device_that_replays_large_backlogs_prunes_so_that_its_disk_does_not_grow` has the old workload, the old
  limits and the old count of fast-forwards. It delivers each backlog as a bundle, so no measurement of the link decides the replay.
- **Wrong first attempt.** That scenario first wrote 200 requests of 4 entries per round, and failed. Each request adds a row, so
  the backlog stayed below the threshold of twice the view's size, and the device pruned only at its timer, as designed.
- **Cost.** Two more tests on real processes, of 50 to 130 s on a loaded machine.
- **An intermittent failure.** Each of its periods has exactly the length at which a device builds a snapshot. That length was measured from the end of the stored
  snapshot, which can be any number of entries past a multiple of the interval. The device then waited for its timer. It is now measured from the multiple.
  The test is `a_device_prunes_after_eight_intervals_although_its_snapshot_ended_past_a_multiple`.
- **A tolerance below the sawtooth.** The test then failed with disks of 10.6, 13.8 and 16.9 MB, against a limit of 15.5. That looked like a leak. But a device
  keeps the entries that its view has not flushed, up to 300,000 (4.1 MB here), and the pruned part of a segment, up to 5.4 MB. In ten runs, its other directories
  were constant, and its history rose and fell between 3 and 12 MB. Six equal runs ended with either 4.9 or 9.2 MB. The limit, a third of the hub's growth, was 4.9 MB
  over three periods. The tests now have five periods with the same permitted rate, so the limit exceeds the variation.
