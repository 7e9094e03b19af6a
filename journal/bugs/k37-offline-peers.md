# K37: an offline node still sends entries to a removed one (open)

- **Found in** the project's records.
- **Symptom:** a removed tablet gets new unconfirmed entries from a node that has not learned of the removal. A stolen
  key's CPU use also has no quota until it is removed.
- **No fix exists** for the first: the offline node receives the same messages whether or not its peer was removed, and
  must share entries with members. The second has [its own file](k37-cpu.md).
- **Test:** `known_issue_an_offline_device_sends_entries_to_a_removed_one`, expected to fail.
