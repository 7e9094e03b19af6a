# Seed 880004897: two devices exchange topology statuses without end

- **Found by** a simulator sweep, as a regression of the fix for [consensus-8](consensus-8.md).
- **Cause.** A device needed a non-member's link exactly while that peer did. Two such devices, with one status of each kind in flight, alternated forever.
- **Fix.** A device that has stated the need keeps it, until the link's lifetime of 60 s ends.
- **Test.** `two_devices_that_know_each_other_as_non_members_stop_exchanging_statuses` in kumo-sync. The seed itself
  passes with the fix on the commit where it failed, but no longer reaches the bug on later commits.
