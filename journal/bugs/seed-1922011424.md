# Seed 1922011424: a removed key was offered a snapshot

- **Found by** the simulator.
- **Cause.** A commit extended the history, and then failed to read a damaged block for the graph. The error skipped `ChainChanged`, so
  the links kept the access of the earlier chain.
- **Fix.** A commit or a fast-forward reports every change of the checkpoint count, also if it fails.
- **Test.** `a_commit_that_fails_after_extending_the_history_reports_the_new_chain`, which fails without the fix.
