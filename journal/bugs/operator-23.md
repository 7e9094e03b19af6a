# operator-23: devices of the former chain halted moved hubs

- **Found by:** A model tester.
- **Symptom:** `trust-disk` and `choose-chain` failed in the recipe that moves the hubs.
- **Cause:** `recover follow` did not record the operator's choice.
- **Fix:** It writes that record into the new data of a hub.
- **Test:** `hubs_with_a_growth_record_move_to_a_shorter_chain_while_their_former_devices_run`.
- **Cost:** Such a hub reports later conflicting certificates without halting, as after `choose-chain`.
- **The test's intermittent failure.** In 1 of 24 runs, `trust-disk` arrived after a former device had reported its longer chain, and before it had answered
  the comparison. The hub refused, and advised to wait for checkpoints that it would never fetch. The command now waits up to 5 s for that answer.
