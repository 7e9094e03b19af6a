# goods19: setting the only hub's clock left verified entries unordered

A model tester found it on 2dee6307.

- **How it showed.** The row was right, and stayed flagged.
- **Cause.** A device saved no evidence when its sample named another hub clock.
- **Fix.** It saves a `clock.verify` then, if it has written since its last sample.
- **Tests.** kumo-clock: `a_sample_of_a_stepped_hub_clock_verifies_the_entries_since_the_last_sample`.
- **Cost and limits.** One more entry when a device that has written changes its hub.
