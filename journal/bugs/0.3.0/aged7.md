# aged7: A hub that refetched history failed its devices' searches

A model tester found it on 2dee6307.

- **How it showed.** Recalls and other sites' cards were 503 `hub_busy`.
- **Cause.** A device asked only its nearest hub.
- **Fix.** If that hub is reachable and fails the query, the device asks the others, within the same 60 s.
- **Tests.** `refetching_hub_fails_device_reports.py`.
- **Cost and limits.** The download of a site index still waits for the nearest hub.
