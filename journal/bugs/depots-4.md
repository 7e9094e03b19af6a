# depots-4: a late offer ends the doubt that its own acceptance caused

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** A rejected acceptance did not count as a missing offer.
- **Fix.** No doubt ends, as under version 3.
- **Test.** `late_offer_of_a_refused_acceptance_stays_in_doubt`.
