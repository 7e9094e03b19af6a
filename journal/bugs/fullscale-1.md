# fullscale-1: a dead hub is listed as connected (open)

- **Found by** a model tester. One request demoted a hub and promoted a device that used it, which was then killed.
- **Cause**, from reading. `apply_reports` discards the demoted hub's later report about a confirmer, and keeps its earlier one.
- **Not tried.** Removing the stored state when a report is discarded, and when the confirmers change.
