# reports6: An offline reboot forgot the corrected time

A model tester found it on 38096a34.

- **How it showed.** A tablet whose clock resets at each boot issued an expired lot.
- **Cause.** Only agreement with the uncorrected clock raised the lower bound.
- **Fix.** Taking a hub's time raises it too.
- **Tests.** `offline_reboot_forgets_corrected_time.py`.
