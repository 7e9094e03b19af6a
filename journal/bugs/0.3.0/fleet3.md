# fleet3: `choose-chain` refused the valid bundle of a pruned device

A model tester found it on f08ab6ee.

- **How it showed.** `invalid_bundle`: the certificate had another epoch than expected.
- **Cause.** The false shared prefix of [fleet2](fleet2.md) selected the confirmers of the chosen chain.
- **Fix.** That of fleet2.
- **Tests.** `merge_refuses_pruned_bundle.py`.
- **Cost and limits.** None.
