# depots-5: a refused offer and acceptance leave the destination unflagged

A model tester found it on real processes, before [rules version 4](../ledger/ledger-rules-4.md) was frozen.

- **Cause.** A refused offer could not be found by name.
- **Fix.** It is indexed unless its name has an earlier offer there, and checks for a refused end.
- **Test.** `refused_offer_and_refused_acceptance_flag_the_destination`.
