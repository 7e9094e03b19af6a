# rollout4: A wrong clock moved a tablet's issues out of the report

A model tester found it on 2dee6307.

- **How it showed.** `opening` -30 and `issued` 0.
- **Cause.** Entries had the raw wall clock, although the device had measured its error.
- **Fix.** A device [corrects](../../../docs/formats/clocks.md#correction) its clock: by the hubs' samples, or offline by a lower bound that
  it keeps across reboots. The correction is a new clock id, so evidence keeps its format. Correcting the postings instead would have needed
  clock evidence in site indexes, in unconfirmed tails and for the targets of decisions. A notice alone was the first attempt, and left the
  report wrong. The second trusted one hub and corrected dated writes too, which caused reports1 to 3 and 5.
- **Tests.** `wrong_clocks.rs` in the interface tests, and three tests in `kumo-clock`. The first replaces an expected failure.
- **Cost and limits.** A clock that jumps ahead while offline cannot be told from a tablet that was switched off for that long, so those
  entries keep its time. With one hub, neither can a tablet that is ahead from a hub that is behind. After a reset, entries are early by the
  time that the tablet was off. A hub never corrects its own clock: hubs that adopt each other's time would return to a wrong one after
  every repair.
