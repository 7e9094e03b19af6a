# hubs1: `choose-chain` raised the rules of hubs that were too old for them

A model tester saw it once, and another model reproduced it.

- **How it showed.** The abandoned chain had raised the rules to 6. After the merge, two hubs of 0.3.0 refused reads until they were upgraded.
- **Cause.** Only a new request for a raise asked the hubs for their releases.
- **Fix.** The merge stops before that checkpoint with `old_hub`, if a hub has reported older rules. A hub that has never reported does not stop it, because it may be destroyed.
- **Cost.** The rest of the merge waits until those hubs are upgraded or removed.
- **Test.** `fault_tests/chain_recovery/merge_raises_rules_of_old_hub.py`.
