# K4: a fork below the confirmed length is never proven

- **Found in** the project's records. Simulator seeds 731060033 and 101363 showed it on 0dcaae3.
- **Symptom:** the device with the losing branch had the proof, but the log stayed open and the key stayed a member.
  Writes that followed that branch could wait for ever, while the hub asked for a waiver.
- **Cause:** the chain state has only a log's last hash, so evidence that ended below the confirmed length was not sent.
  In seed 731060033 the losing branch had 8 entries and the confirmed one 7, but a run that ended at 6 had displaced the
  evidence.
- **Fix:** such a node sends the branch's signed head towards the hubs. A hub verifies the signature, computes the
  confirmed hash at that length from its history in a background job, and appends the proof if they differ.
- **Tests:** `a_losing_branch_that_ends_below_the_confirmed_length_removes_its_writer` and
  `a_report_of_the_confirmed_branch_or_of_a_forged_one_removes_no_writer`.
- **Original case:** seed 731060033 fails on 0dcaae3, and passes there with this fix applied. No node detects a
  fork in seed 101363 there, so a directed test stands in for it.
- **Cost:** a new comparison message, which earlier releases ignore. The device, its relays and one hub need this
  release. A hub runs at most one comparison per second.
