# K67: A wiped, offline node refuses task and value writes under a client's key (K30, D20)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open. It needs over 256 lost keys, or a database of a release before 0.3.0 in its first two periods. Issued keys, which the console and the commands use, and writes without a key are accepted.
- **The two executions:** The node has lost its keys, and its view has forgotten all but 256. In one execution a `kv.put` is the retry of an older one, and would overwrite a later value. In the other it is new. The node has the same data in both.
- **What was considered:** The node could save the write as held, for a hub to decide. A view would then lack a saved write, against P3, and the merge would need a new outcome under new rules. That was not built. K30's simulator seeds were not rerun.
- **Tests:** `known_issue_a_wiped_offline_device_refuses_a_value_under_a_new_key_of_a_client`, and for K30
  `known_issue_a_damaged_device_refuses_a_new_write_after_an_upgrade`
