# recoveries2: the advice for a replaced hub made a merge reject its writes

A model tester found this remainder of [operators1](operators1.md).

- **How it showed.** `choose-chain` refused a bundle in which a hub was replaced under its name, and advised removing the old one. Its confirmed issue then became `writer_revoked`: 100 units for a shelf of 70.
- **Cause.** The chosen chain keeps its hubs, so the merge cannot free that name.
- **Fix.** The error and the manual advise a demotion, after which the merge removes the old key at the right position.
- **Tests.** `fault_tests/chain_recovery/merge_refuses_replaced_hub.py` follows the advice. It failed first.
- **Cost.** One more command than in 0.3.0, which gave the rights of one key to the other.
