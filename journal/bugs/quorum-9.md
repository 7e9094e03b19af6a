# quorum-9: an admin on an earlier release promotes past the plan

- **Found by** a model tester, on real processes: a laptop on 0dcaae3 added a fourth hub to upgraded hubs with a plan of 3.
- **Cause.** Its probes state no hub count, so no node checked the plan.
- **First fix.** A candidate did not answer such a probe. That missed old candidates, and requests with several hubs.
- **Fix.** The hubs [give no effect](../replication/protocol-version.md) to a membership entry of format 1, under any rules version.
- **Test.** `an_admin_of_an_earlier_release_adds_no_hub_past_the_plan`, which was an expected failure under rules 2.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
