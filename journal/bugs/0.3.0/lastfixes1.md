# lastfixes1: counts from before the raise hid a lost issue

A model tester found this regression of the fixes on 1b8235ea.

- **How it showed.** Under rules 5, a wipe destroyed an issue of 5, and two counts followed. After the raise, its retry gave 90 for a shelf of 95, with no flag.
- **Cause.** Rows record earlier variances only under rules 6, and the precheck relied on that record alone.
- **Fix.** Until the end of the period after the raise, any second count of the last two periods may include the attempt, as before.
- **Tests.** `fault_tests/counts/counts_before_raise_hide_lost_issue.py` failed first.
- **Cost.** Until then, a wiped node has the needless flags of [clerks7](clerks7.md).
