# escrow5: a count cleared the flag of an issue that it had missed

[The escrow model](../../testing/escrow-model.md) found it, with seed 3035213. It was not reproduced on real processes.

- **How it showed.** A node released a removed holder's share, and then counted the row. The holder's last issue was merged first and emptied
  the share, so the release was rejected. The count cleared that issue's flag, and the nodes could take 22 of 17 units.
- **Cause.** A count compares the number of the row's reports with the number that it saw. The missed issue took the place of the release.
- **Fix.** A release that flags its row adds a unique weight, like the other operations whose effect depends on their position.
- **Test.** `count_that_saw_a_rejected_release_takes_no_missed_issue_for_it` in the ledger tests.
- **Cost.** If two admins release one share concurrently, a count that saw only the rejected release clears no flag.
