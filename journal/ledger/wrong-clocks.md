# Wrong answers from wrong clocks, under frozen rules

Each case had an expected failure in `fault_tests/clocks`, which is now its regression test.

| Wrong answer | Fix | What failed, or was rejected |
| --- | --- | --- |
| Two confirmed clocks drift apart, and a count's issues are subtracted again | The rules' margin allows 180 s between two clocks, and each may be 150 s wrong. A writer whose possible error exceeds 30 s marks its clock as unconfirmed for that excess after the margin. | A lower limit for every entry had [stopped protected rows](../bugs/0.3.0/returns1.md). |
| A device misses a step of the only hub's clock | It asks that hub for the step whenever it samples another clock of it. The request is a new method, since 0.4.0 could not decode a longer answer to a ping. | With several hubs it does not ask: one hub that was once a year ahead would flag its devices' dated entries for a year. |
| A hub's wrong clock misdates its own lines | It stamps entries with the time of most other hubs, under another clock id, and answers samples with its own time. | That alone failed 6 of 6 runs, because the write preceded the samples, so a write now waits for them after a step. Using the time from before the step would sign wrong evidence on a paused virtual machine. |
| A dated line gives its whole `batch` the wrong clock's time | Such a batch keeps the correction, and its dated lines flag their rows, since the date may come from either clock. | A second timestamp needs a new entry format. |

Days of cover now use the lots in the order of their expiry, and end each at its date.

## What remains

- A hub whose clock changes at a reboot sees no step. As an only hub it reports none, and otherwise its first writes do not wait for the samples.
- A report does not name a moved writer that never reported the site. Rows keep no earlier limit. Naming every member whose limit was set after its enrolment
  would name each offline device of an imported fleet in every report. The node must store a member's limit with its last contact, which was not built.
- A pruned device that is upgraded offline from 0.3.0 omits a loss that it has no record of. No fix was tried.
