# rights8: a wrong clock decided expiry

A model tester found it on 2dee6307.

- **How it showed.** A holder that was 60 days ahead returned its shares for ever. One that was three years behind issued an
  expired lot.
- **Cause.** Each node used its own wall clock.
- **Fix.** Holders return nothing on expiry. The precheck and the owner's planner add the offset of the last sample of a hub's
  clock, if that disagreed.
- **Tests.** `spenders.rs` in the ledger tests: `holder_with_a_wrong_clock_keeps_its_share_and_uses_the_time_of_a_hub`.
- **Cost and limits.** A device that has reached no hub since its boot, and a hub, use their own clocks.
