# upgrades2: a clock stayed confirmed while it drifted

A model tester found it on dbf69b5f.

- **How it showed.** After 30 days without a hub, a clock had lost 259 s. Its count and two issues that the count included gave 40 for a shelf of 70, with no flag.
- **Cause.** A sample confirmed the clock at any age.
- **Fix.** It does so until its offset plus a drift of 200 ppm exceeds 90 s, which is half of the slack in the recording margin. That is 3.5 to 5.2 days after the sample, which can be a day older than the last contact.
- **Tests.** `fault_tests/upgrades/drifted_device_clock_stays_confirmed.py` failed first. `a_clock_is_confirmed_only_while_its_drift_is_within_the_recording_margin`.
- **Cost.** After a longer absence, a movement that a count may include flags its row until the leader has compared the clocks, as after a reboot.
