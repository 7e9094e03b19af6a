# A device with a lagging view pruned late

- **Found by** `a_device_whose_view_stays_behind_the_newest_snapshot_prunes`, once rules version 3 added a row for each keyed write.
- **Cause.** The threshold for a copy grows with the newest snapshot's rows, but the unpruned length was measured up to the old target that a lagging view keeps.
  It never reached the threshold, so the device waited for its timer of 5 to 10 minutes.
- **Fix.** The length is measured up to the newest snapshot. The test is unchanged.
