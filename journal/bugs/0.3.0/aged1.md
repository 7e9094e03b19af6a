# aged1: a drifted hub clock stayed confirmed

A model tester found it on 2dee6307.

- **How it showed.** A hub that had gained 302 s set no flag on an issue that a count included.
- **Cause.** Any stored sample of the boot could confirm the clock.
- **Fix.** Only each hub clock's newest sample counts, and none that is two days older than the newest.
- **Tests.** The script `drifted_hub_clock_stays_confirmed.py`.
