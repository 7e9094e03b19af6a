# libraries-8: a waiver of an unknown log succeeds on an admin's device

- **Found by** a model tester, on real processes: a mistyped log id gave 200 `applied`.
- **Cause.** Only a hub stores the waiting entries, so only a hub checked the log.
- **Fix.** `POST /v1/waivers` on a device first asks its hub for the logs that it would waive. `Node::waive_logs` on a device does not.
- **Test.** `waivers::an_admin_that_is_no_hub_waives_only_a_missing_log` (real processes).
- **Cost.** One round trip. Behind a hub of an earlier release, the answer is 409 `waiver_unsupported`.
