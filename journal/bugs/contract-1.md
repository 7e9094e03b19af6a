# contract-1: a reboot between `init` and the first `serve` leaves no view

- **Found by** a model tester, comparing with 0dcaae3.
- **Symptom:** every read and write was a 503 until `trust-disk`, also with `--planned-hubs 1`.
- **Cause:** since [lifecycle-1](lifecycle-1.md), an empty disk without the marker of `init` counted as wiped.
- **Fix:** `data/unused-key` shows that the founder's disk was neither wiped nor copied. The node starts as after any
  reboot: it has a view, and votes only after `trust-disk` or under a plan. A used marker or a growth record still shows a loss.
- **Test:** `a_founder_that_reboots_before_its_first_start_saves_writes_and_does_not_vote`.
- **Cost:** a machine image from before the first start serves its empty view, as any later image serves its old one.
  Confirming at once, as 0dcaae3 did, would be lifecycle-1 again.
