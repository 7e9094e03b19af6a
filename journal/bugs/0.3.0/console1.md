# console1: A scan re-dated the previous figure of a stocktake

A model tester found it on f08ab6ee.

- **How it showed.** A figure whose field kept the focus got the time of the next scan, so an issue in between was lost: 100 for a shelf of 70.
- **Cause.** The scanner's keystrokes, and the event that restored the figure, each stamped the line with the present time.
- **Fix.** A sheet keeps the states of the focused line, and a scan restores the one that preceded it, with its time and stamp.
- **Tests.** `crates/kumo-http/console/test/count_times.test.js`: "a figure keeps its time if a later scan starts in its field".
