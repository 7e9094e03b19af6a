# reports3: A promoted hub kept its correction

A model tester found it on 38096a34.

- **How it showed.** Two hubs stayed 400 days behind. It was a regression of [rollout4](rollout4.md).
- **Cause.** Only a device's samples revised the correction.
- **Fix.** A node ends its correction once it is a hub.
- **Tests.** `promoted_hub_keeps_clock_correction.py`.
