# clerks1: one answer about a count applied to the lines of other counts

A model tester found it on dbf69b5f.

- **How it showed.** A waybill arrived between the counts of its two items. The console named only the first, and the true answer left 180 for a shelf of 140, with no flag.
- **Cause.** The question named one row, but `before_count` covers every line.
- **Fix.** If the times differ, the question names the earliest and the latest count, and the answers refer to both. Any other answer flags the rows.
- **Tests.** `fault_tests/counts/count_answer_covers_other_lines.py`, and "a movement between two counts names both" in the console's `lots.test.js`. Both failed first.
- **Cost.** None.
