# operator-18: a device reported `two certificates conflict` for ever

- **Found by:** A model tester.
- **Symptom:** The problem survived the whole recipe and a restart.
- **Cause:** Any node stored the conflict, and only hubs cleared it.
- **Fix:** Only hubs store it, and a device deletes an old record at its start. Devices report `another confirmed
  chain`, which expires.
- **Test:** `a_device_of_the_chosen_chain_keeps_no_report_of_a_conflict`.
- **Cost:** None.
