# imports3: old counts hide a lost issue two periods after the raise (open)

A model tester found this remainder of [lastfixes1](lastfixes1.md).

- **How it shows.** Under rules 5, a wipe destroys an issue of 5 with a client's key, and two counts follow. If two periods pass after the first count, and the client
  retries within 8 days of the wipe, the row has 90 for a shelf of 95, with no flag.
- **Cause.** Rules 5 stored neither the first count's variance nor, after two periods, the number of counts.
- **No fix was built.** The row equals one that had only the clean count. Flagging every such write on a counted row would remove the case, at the cost of [clerks7](clerks7.md).
- **Test.** `fault_tests/retries/check_retry_around_raise.py ccrppw` is an expected failure.
