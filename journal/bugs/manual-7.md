# manual-7: the advice after two takeovers was circular

- **Found by:** A model tester, on real processes.
- **Symptom:** `choose-chain` needed the other hub's vote, and `follow` there asked for `choose-chain`. A corrected
  takeover printed only the second of two required codes.
- **Cause:** `follow` assumed that the chosen chain has a quorum without this node. Each takeover is a checkpoint with
  its own code.
- **Fix:** The refusal names `--merge-later` for that case, which [manual-5](manual-5.md) makes safe. A takeover's code
  includes those of the takeovers directly before it.
- **Test:** `the_code_of_a_corrected_takeover_suffices`.
- **Cost:** An earlier release must accept the parts of such a code one by one.
- **Status:** It said "Confirmation is working", since hubs of another chain answer heartbeats. A hub now reports no
  quorum while the others are no majority without them (`hubs_that_each_ran_the_takeover_report_no_quorum`).
