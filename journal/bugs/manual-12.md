# manual-12: a device stayed with a relay of another chain

- **Found by:** A model tester, on real processes.
- **Symptom:** It confirmed nothing until the relay had followed too.
- **Cause:** The relay had marked its own hub as stalled, and so announced no majority. The topology ignored the report
  of a stall for such a route, and a stalled relay delegates no search.
- **Fix:** That report counts for a stalled route too.
- **Test:** `a_device_leaves_a_stalled_relay_that_reports_its_hub_as_stalled`.
- **Cost:** None.
