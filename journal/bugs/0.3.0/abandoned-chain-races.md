# Two races kept a replaced hub on an abandoned chain

A model found them by starving [an intermittent test](intermittent-tests.md), and reading the status of its processes.

## A certificate of the abandoned chain stopped a hub of the chosen one

- **How it showed.** A current hub said that it had forgotten one of its votes, and stopped voting. The hubs had no quorum.
- **Cause.** The new machine sent its last certificate before the link had compared the chains. That had a vote which the hub lost in the
  restore, so the hub took itself for a reverted virtual machine.
- **Fix.** After an operator has chosen its chain, a hub looks for forgotten votes only in the certificates of that chain.
- **Cost.** Such a hub notices a real revert when it stores the checkpoint, instead of when the certificate arrives. A revert is outside the fault model.
- **Test.** `a_certificate_of_an_abandoned_chain_is_no_sign_of_a_revert` in the protocol tests of `kumo-confirm`, which failed first.

## Clock evidence counted as an unmerged write

- **How it showed.** The hub logged that the chosen chain "lacks 1 writes", and did not follow it. `kumo recover follow` refused in the same way.
- **Cause.** A device wrote `clock.verify` by itself after the export of its bundle. That entry was inferred for the starved run, and the test reproduces the message with it.
- **Fix.** `follow` does not count that operation, which changes no row.
- **Cost.** The merged entries may lack that evidence, as they do if their writer never returns.
- **Test.** `unmerged_clock_evidence_does_not_keep_a_node_on_an_abandoned_chain` in the interface tests, which failed first.
