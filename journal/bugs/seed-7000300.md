# Seed 7000300: a device blamed its uplink while the hubs lacked a quorum

- **Found by** the simulator.
- **Cause.** Its relay had been wiped, and dropped the request for the hubs' report before it had the genesis record. The device repeated an open request only after 60 s.
- **Fix.** It repeats the request after 5 s while it has no report.
- **Test.** `a_device_without_a_quorum_report_repeats_a_dropped_request_within_seconds`.
