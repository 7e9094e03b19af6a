# clock-offset-restart: a restart corrected a clock offset that a test had set

A developer found it when `pause_clock_and_invalid_requests` failed on a loaded machine.

- **How it showed.** After `kumo cluster clock` and a restart, an entry had the true time.
- **Cause.** `PUT /v1/clock` dropped the lower bound only in memory. The sampler writes the file later, and the kill came first.
- **Fix.** The request writes the file before it returns.
- **Tests.** `an_offset_is_not_corrected_after_an_immediate_restart`, seen failing.
- **Cost.** None.
