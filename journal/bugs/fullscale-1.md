# fullscale-1: a dead hub was listed as connected

- **Found by** a model tester. One request demoted a hub and promoted a device that used it, which was then killed.
- **Cause.** Only a confirmer may report on another. `apply_reports` discarded the demoted hub's later report about the new
  confirmer, and kept its earlier one, which said "connected".
- **Fix.** A discarded report also removes what that link reported earlier about the member. No format changes.
- **Test.** `a_stopped_hub_that_replaced_its_upstream_hub_is_listed_as_disconnected` in the simulator, which fails without the fix.
  The case was not repeated on real processes.
