# upgrades-3: hubs that are upgraded after a kill overrule the agreed view (open)

- **Found by** a model tester; [record-1](record-1.md) had it as a limit. Two of three hubs were killed on 0dcaae3 and started on the new release. A confirmed count turned from applied to rejected on all nodes.
- **Cause.** A killed hub replays the checkpoints after its stored view. History does not say whether 0.1.0 or 0dcaae3 applied a `conflict.resolve` of rules version 1, and the replay follows 0.1.0. The two hubs then form a majority.
- **Not fixed.** No fix was tried. Following 0dcaae3 would change the outcomes of fleets that come from 0.1.0. A hub that replayed such a resolve could instead yield to one that did not,
  which needs a change of the link protocol, and does not help if all hubs were killed.
- **Workaround,** in docs/operations.md. Start a killed hub on its old binary, and stop it cleanly.
- **Test.** `known_issue_an_upgrade_after_a_crash_changes_an_outcome_that_a_tombstone_decided`. It removes the stored view in place of the kill.
