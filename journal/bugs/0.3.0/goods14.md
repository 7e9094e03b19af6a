# goods14: a correction failed on a repeated `loss.acknowledge`

A model tester found it on 2dee6307.

- **How it showed.** The previewed correction of a group was always refused.
- **Cause.** A corrected acknowledgment was checked like a claim.
- **Fix.** Under rules 6 the correction omits it.
- **Tests.** `late_decisions.rs` in the ledger tests: `correction_omits_an_acknowledgment_that_no_loss_covers`.
