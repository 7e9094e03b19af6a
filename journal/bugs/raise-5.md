# raise-5: a retry across the raise counts twice (fixed)

A model tester found it on real processes, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** An entry that is written under an earlier version has no request.
- **Fix.** [Entries now record their request](../replication/retries.md) under every rules version, and those of rules 3 and 4 match later ones.
  The test is `a_retry_across_the_raise_to_rules_5_counts_once`.
- **A gap in that fix.** Under rules 3 and 4 an entry first had only the ledger's request, and no tag, so it did not match an attempt under
  rules 1 or 2. The fault check with an upgrade found that. It now has both.
- **An attempt that an earlier release saved under rules 1 or 2** has no tag. A node now records which of its member's logs its disk wrote.
  It scans the others with the reload of keys, and refuses a client's key whose first operation equals an untagged entry there.
  The test is `only_a_wiped_node_refuses_a_write_that_equals_one_of_an_earlier_release`.
- **Wrong guess.** That refusal had been rejected because two equal issues are plain use. But it needs an upgrade, a lost disk and a
  client's key within two periods, and an issued key still saves the write. A flag would not show a doubled counter or shipment.
- **No fix if the node lacks that attempt.** A device is restored from before an issue, upgraded, and gets an equal issue while offline.
  In one execution its key is that of the lost issue, and in the other it is new. The first key is on no disk, so every node has the same
  bytes in both. `known_issue_a_retry_from_a_backup_that_precedes_the_rules_upgrade_counts_twice` shows it.
- **A wiped node that has only a snapshot** lacks the attempt too, but knows that it lacks entries. It flags stock rows, and refuses every other
  operation with a client's key. It first accepted task and value writes, since a repetition of those looked harmless. But a retry could
  overwrite a newer value, and a refusal only costs time: an issued key still saves the write. The test is
  `a_wiped_device_without_the_entries_of_an_earlier_release_refuses_what_may_repeat_one`.
