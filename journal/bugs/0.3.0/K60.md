# K60: An only hub with an unconfirmed entry of a retired log stays behind (D18)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open. The stall could be fixed, which was not attempted.
- **The two executions:** The hub is restored with that entry, and every device has pruned the history since. In one execution the entry was confirmed after the backup, and in the other it never was. No node has its log any more, so confirming it counts it twice in the first, and dropping it loses it in the second.
- **What was considered:** The hub could save such entries as conflicts, as it does with late copies of waived ones, and install the snapshot. It would first have to drop them from its log in one atomic step with those copies. Today's remedy, an empty `data/`, keeps them only in the directory that was moved away.
- **Test:** `known_issue_an_only_hub_with_an_entry_of_a_retired_log_stays_behind_pruned_devices`
