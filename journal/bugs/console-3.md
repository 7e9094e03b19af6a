# console-3: Conflict buttons acted on conflicts that the page had not shown

A model tester found it. A conflict that merged just before the tap was corrected or closed with the group.

**Cause.** The request named only the group, which the node computed again.

**Fix.** Groups have an `instance`, a hash of their conflict ids. An action with another `instance` is a 409. The hash leaves out the previewed quantities, because the conflicts of a busy row could otherwise never be closed.

**Test.** `crates/kumo-cli/console/test/previews.test.js`, and `crates/kumo-cli/tests/interface/derived_reads.rs`: `a_group_action_applies_to_the_previewed_conflicts_once`.

**Cost.** An action with `instance` reads the conflicts twice.
