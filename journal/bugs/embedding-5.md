# embedding-5: A node with older rules hid its own saved writes

A model tester found it. After the rules were raised, the device's booking was in no view, and reads succeeded.

**Cause.** The worker stops at the last supported checkpoint, and published that as the latest view.

**Fix.** `Node::read_view` refuses the latest view with `CatchingUp`. The confirmed view stays readable. Keeping the tentative write was rejected: the node knows that other rules have decided it.

**Test.** `crates/kumo-node/tests/custom_application.rs`: `a_node_with_older_rules_refuses_reads_of_the_latest_view`.

**Cost.** Such a node answers only `view=confirmed` until it is upgraded.
