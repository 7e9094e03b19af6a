# K67: A wiped, offline node refuses task and value writes under a client's key (K30, D20)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** K30 is fixed for the logs that this release starts. K67 is open after two attempts. It needs over 256 lost keys, or own entries of an earlier release in the first two periods after the upgrade.
  Issued keys, which the console and the commands use, and writes without a key are accepted.

## K30

- **Cause:** Only records on the disk said which logs a release with tags had written. After damage to both copies, every own log might have had untagged entries.
- **Fix:** In those two periods, a new log of operations states a birth count of 0 explicitly in its nonce. Earlier releases read that as 0 too, and a random nonce has it with a probability of 2^-56.
- **Failed attempt:** Keeping the records of such logs after damage. The test destroys both of their copies.
- **Limit:** A node that has logs of an earlier release still refuses, as it must. K30's simulator seeds were not rerun.
- **Test:** `a_damaged_device_accepts_a_new_write_after_an_upgrade`

## K67

- **The two executions:** The node has lost its keys, and its view has forgotten all but 256. In one execution a `kv.put` is the retry of an older one, and would overwrite a later value. In the other it is new. The node has the same data in both.
- **First attempt:** The node saved the write instead of refusing it. On real processes, the retry and a new write both got a 200 with the outcome `retry_undecidable`, and the new key had no value.
  The entry states what its writer had observed, so no later reload applies it.
- **Second attempt:** The ledger tolerated a duplicate of any operation. The new write applied, but so did the retry, which replaced a later value with no flag.
- **Not tried:** Holding the write outside the log until the reload. A view would then lack a saved write, against P3.
- **Test:** `known_issue_a_wiped_offline_device_refuses_a_value_under_a_new_key_of_a_client`
