# Seed 1919014930: a restart took a run of the other branch for a stored one

**Found by** the simulator, at 86426cfb: "CausalOrder: node 5: ...:1 is ordered before its head". The checker was right.

**Cause.** A device with 7 entries of its log received the run 7..8 of its clone. The graph refused it as a fork, but
the WAL had it already. The device's branch then lost. After a restart, that run counted as the end of the losing
branch, so the view showed an entry that depended on length 8, which the device had never held. The fix of
[seed 1913001242](seed-1913001242.md) had removed only the runs that follow such a run.

The same cause made the winning copy mark its own confirmed writes as `log_forked` after a restart, if it had received
a longer losing run.

**Fix.** `store_runs` reports a run that contradicts the graph, and does not write it to the WAL. The evidence has its
own record. It costs one more comparison per received run, and one more hash of an overlapping run's prefix.

**Tests.** `a_restart_extends_no_losing_branch_by_a_run_of_the_winning_one` and
`a_restart_discards_no_confirmed_write_of_the_winning_copy`, which fail without the fix. The bug was not reproduced on
real processes.

**Within a batch.** Three functions compared runs, and none saw a run that contradicts only an earlier run of its batch. `Graph::compare_run` now
serves the check before the WAL, the insertion and the restart. The test is `a_restart_finds_no_lost_data_after_a_batch_with_two_branches`.

**Not covered.** A WAL into which an earlier release wrote such a run.
