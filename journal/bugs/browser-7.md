# browser-7: The acceptance of a cancelled handoff was no competitor

A model tester found it. It took goods back from the source and rejected an issue there, whose competitors were empty.

**Cause.** Only the destination of an acceptance was compared.

**Fix.** The source is compared too if the rows show that the handoff may have been cancelled.

**Test.** `an_acceptance_competes_at_the_source_only_after_a_cancellation`.

**Cost.** The acceptance of a reused waybill, or of a rejected offer, may be listed although it took nothing back.
