# network-5: An offline camp never synced with a newly enrolled device on a slow link

- **Found by:** A model tester.
- **Symptom:** No checkpoint arrived in 250 s at 256 kbit/s.
- **Cause:** The same limits as in [network-4](network-4.md).
- **Fix:** See network-4.
- **Test:** See network-4.
- **Cost:** See network-4.
