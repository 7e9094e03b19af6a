# trucks7: A count before a step of the only hub's clock misplaced late records

A model tester found it on real processes.

- **How it showed.** An issue that the count included was subtracted again, with no flag.
- **Cause.** An only hub's clock counts as confirmed, so the count's time was trusted for ever.
- **Fix.** The hub and each device that sees the step record its later time. An entry with a date up to that time has an unconfirmed clock, so it
  flags a counted row unless the leader finds the order.
- **Rejected.** Confirming no count of an only hub would flag every late record after each reboot of that hub.
- **Tests.** `stepped_only_hub_misplaces_late_record.py`, which failed first, and `a_hub_and_its_device_record_the_later_time_of_a_step`.
- **Cost and limits.** After a clock is set back, dated entries are checked until the time that it had shown. Open: a device that did not sample the hub
  before and after the step, in one boot, does not know of it. Nor does a hub whose clock changes at a reboot.
  `missed_clock_step_misplaces_late_record.py` shows the first as an expected failure.
- **Later fix.** See [wrong clocks](../../ledger/wrong-clocks.md).
