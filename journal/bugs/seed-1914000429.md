# Seed 1914000429: one fork report starved another

**Found by** the simulator, at 610b9895, a9246189 and 18ce5237: "ExactlyOnce: WriteId(4) of node 6 is Saved(..), and
never confirmed". The write was on a losing branch, but no confirmer learned of the fork, so the cloned key stayed a member.

**Cause.** A former confirmer kept the winning branch as its evidence, and reported it every 5 s. The leader compared
it each time, and then dropped reports for 1 s. The report of the losing branch always arrived 43 ms later.

**Fix.** A confirmer remembers the last 64 branches that it found to be confirmed, and ignores further reports of
them. Queries are still answered. It changes no format.

**Test.** `a_repeated_report_of_the_confirmed_branch_hides_no_fork` runs the seed, which fails without the fix.
There was no time for a scripted test, so a change of timing can make it pass for another reason.
