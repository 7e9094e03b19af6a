# streams-3: a device that caught up through a snapshot accepts an earlier release's delivery again (open)

- **Found by** a model tester, on real processes. The hub refused the acceptance, and the connected tablet saved it: 400 instead of 200, with no flag.
- **Cause.** The search of [fleets-4](fleets-4.md) reads only the node's own history. That file listed this limit, but the manual and the changelog did not.
- **No fix was tried.** The device's view has no record of the delivery, and the rules are frozen. Asking a hub would cover only a connected device.
  Refusing every acceptance that precedes its offer would stop ordinary offline receipts on each pruned device.
- **Test.** `known_issue_a_delivery_of_the_first_rules_counts_twice_on_a_pruned_device`.
