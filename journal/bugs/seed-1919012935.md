# Seed 1919012935: a crash hid a losing branch of the confirmed length

**Found by** the simulator, at 86426cfb: "ExactlyOnce: WriteId(2) of node 2 is Saved(..), and never confirmed". The
checker was right. The truncated `synced-end` file, the first suspect, was not the cause.

**Cause.** A copy of a device stored the checkpoint that discarded its branch, and crashed before it recorded that.
A start compared the WAL's branches that were shorter or longer than the confirmed one, but not those of equal length.
So the fork was never reported, and the losing write had the winning write's receipt.

The same comparison had three more mistakes:

- Of a longer branch, it marked no run that ended at or below the confirmed length.
- It skipped a log with fork evidence, which may be older than the checkpoint.
- Of a shorter branch, it marked every run in the WAL, also confirmed ones from before the fork. This one was found by
  reading the code.

**Fix.** `compare_recovered_runs` compares the last own run that begins below the confirmed length, and marks the
entries after the last run that matches the history. It changes no format. It reads more history only after a fork.

**Tests.** `a_crash_hides_no_losing_branch_of_the_confirmed_length`,
`a_crash_hides_no_early_write_of_a_longer_losing_branch`, `a_crash_hides_no_losing_write_of_a_known_fork` and
`a_crash_discards_no_confirmed_entry_that_both_branches_have`, which fail without the fix. The bug was not reproduced
on real processes.

**Other writers.** Their branch of the confirmed length is compared too (`a_crash_hides_no_losing_branch_of_another_writer`). A shorter one is
not, since that would read history for most logs at each start. Its own node reports it.
