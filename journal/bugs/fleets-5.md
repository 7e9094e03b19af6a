# fleets-5: a stock row above the header is ignored as a title

- **Found by** a model tester. The fix of [contract-6](contract-6.md) caused it.
- **Symptom:** `south,beans,Jan,2000` and `south,Situation report,2000` were dropped with a warning and exit code 0.
- **Cause:** only the cell before the number decided that the row was a title.
- **Fix:** the first cell must have two title words, such as `Stock report`, and no cell may have a word other than those, labels, months
  and numbers. Narrowing the range of years was rejected, since 2027 is a quantity too.
- **Test:** `a_row_above_the_header_that_may_be_data_is_refused`.
- **Cost:** a title with a name, such as `North depot,January,2027`, is refused. The message names the row to delete.
