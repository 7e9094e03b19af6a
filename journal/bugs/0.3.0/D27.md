# D27: a row whose count had missed over 262,144 movements was never reconciled

A model tester listed it on 2dee6307.

- **Cause.** The replay kept every posting in memory.
- **Fix.** Past that limit, a first pass keeps only the counts. A second sums the postings that have the same quantity and the same certain order with each count.
- **Limit.** The row still stays as merged if that many movements have no certain order, or if the pass reaches entries of rules 1 to 4.
- **The flags of shelves in use cannot be avoided.** A count finds 70 of 100, and another tablet records an issue of 30 within minutes. Either the count includes it, or 30 others were stolen.
- **Test.** `a_row_past_the_posting_limit_is_reconciled_unless_as_many_are_close_to_its_count`.
