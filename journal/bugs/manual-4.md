# manual-4: an upgrade step stops a 0.1.0 admin

- **Found by** a model tester.
- **Cause:** the changelog said to set `planned_hubs` on admins, and 0.1.0 refuses unknown settings.
- **Fix:** the step now says to set it on a node only with its new binary. There is no test, since only text changed.
