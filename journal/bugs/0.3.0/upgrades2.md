# upgrades2: a clock stayed confirmed while it drifted

A model tester found it on dbf69b5f.

- **How it showed.** After 30 days without a hub, a clock had lost 259 s. Its count and two issues that the count included gave 40 for a shelf of 70, with no flag.
- **Cause.** A sample confirmed the clock at any age.
- **Fix.** It does so until its offset plus a drift of 200 ppm exceeds 150 s, which leaves 30 s of the slack in the recording margin to the other clock. A first limit of 90 s caused [returns1](returns1.md). That is 6.9 to 8.7 days after the sample, which can be a day older than the last contact.
- **Tests.** `fault_tests/clocks/drifted_device_clock_stays_confirmed.py` failed first. `a_clock_is_confirmed_only_while_its_drift_is_within_the_recording_margin`.
- **Cost.** After a longer absence, a movement that a count may include flags its row until the leader has compared the clocks, as after a reboot.
