# rollout8: After a clock reset, the last hub contact was "now"

A model tester found it on 2dee6307.

- **How it showed.** A tablet that had been offline for four days reported no age.
- **Cause.** The stored contact was in the future of the reset clock.
- **Fix.** The node's time continues from its lower bound ([rollout4](rollout4.md)).
- **Tests.** `wrong_clocks.rs`: `an_offline_device_continues_from_its_last_time_after_its_clock_is_reset`. Only the script was seen failing.
- **Cost and limits.** The age omits the time that the device was off, and up to 10 minutes before a power cut.
