# Seed 1913001242: the other branch of a fork counted as lost data

**Found by** the simulator, at 610b9895: "CausalOrder: node 5: ...:0 is ordered before its head". The seed also fails
at 18ce5237, so 4f30fc87, 77fe3772 and 8077e616, the first suspects, did not cause it. The checker was right.

**Cause.** A device with 9 entries of its log received its clone's branch as one batch with the runs 9..189 and
189..302. `Quotas::select_runs` selected the first as fork evidence, and the second as its continuation. The graph
stored neither, but the WAL had both. After a restart, 189..302 counted as detached, that is, as own entries after
lost data. So the next write depended on length 302, and was shown without that dependency.

**Fix.** `remove_runs_after_forks` removes such runs before the batch is written. The graph ignored them anyway, and
the evidence is the same. It costs one hash of an overlapping run's prefix, in batches with several runs of a log.

**Test.** `the_other_branch_of_an_own_log_is_no_lost_data_after_a_restart`, which fails without the fix. Earlier
attempts with up to 900 small entries and with a crash at each disk call passed without it: a run has 64 KiB, and a
plain restart is enough. The bug was not reproduced on real processes.

**Not covered.** A WAL that already has such a batch is read as before.
