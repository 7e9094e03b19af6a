# core2: A device could not correct a conflict of a retired log

A model tester found it on 2dee6307.

- **How it showed.** The group route answered 404 for a conflict that the device listed.
- **Cause.** A forgotten log has the length 0, which was taken as proof that the entry does not exist.
- **Fix.** Only a known log proves absence. A receipt of a log that the node may have forgotten is a 410 on devices too.
- **Tests.** `retired_log_conflict_not_found.py`.
- **Cost and limits.** A device that has forgotten logs also answers 410 for a new log that it has not received yet.
