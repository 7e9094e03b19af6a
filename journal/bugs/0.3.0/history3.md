# history3: a forgotten decision could be repeated

A model tester found it on 2dee6307.

- **How it showed.** Two periods after a reversal, a second one applied, and doubled a loss with no flag. A reversal after a
  forgotten amendment undid the original quantity.
- **Cause.** The decision's row expires.
- **Fix.** The precheck looks for earlier decisions in the posting index, and refuses. A `loss.acknowledge` has no posting, so one
  of that age is always refused.
- **Tests.** The script `second_reversal_is_posted.py`.
- **Cost and limits.** `precheck=false` still saves them, and flags the stock rows.
