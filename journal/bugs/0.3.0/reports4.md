# reports4: Of two columns of counts, the import took the first

A model tester found it on 38096a34.

- **How it showed.** `Actual qty` was saved instead of `Counted qty`. It was a regression of [file-leads](file-leads.md).
- **Cause.** Names that match by their words had the order of the file.
- **Fix.** Several such columns are refused, and so is an "actual" one beside `Quantity`.
- **Tests.** `two_columns_that_may_be_the_count_are_refused`.
