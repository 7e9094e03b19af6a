# Seeds 1000910002228 and 1000910006866: a recovered hub counts as lost again

- **Found by** a sweep of the simulator, on 3d3d45c.
- **Symptom.** A hub found damage while its disk was full, and later became `current`. Its next start reported lost data again.
  With a new loss on a second hub of three, confirmation waited for `trust-disk`.
- **Cause.** The storage keeps a loss as unhandled until the replica has stored its own record of it. Only the start ended that, and
  the full disk had refused the record. The storage then saved its flag once it had space.
- **Fix.** Each successful update of the replica's record also ends the flag. Both are in the WAL, in that order.
- **Test.** `a_hub_that_found_a_loss_on_a_full_disk_stays_current_after_its_recovery`, which also requires that the loss outlasts a
  restart before the recovery.
- **Cost.** None.
