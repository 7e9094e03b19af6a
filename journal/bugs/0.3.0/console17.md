# console17: a count that looked empty wrote off its lot

A model tester found it.

- **How it showed.** A formula gave 0 in the format `#,###`, and the stocktake took 100 to 0.
- **Cause.** `hides_zero` knew only an empty third section.
- **Fix.** A 0 is refused unless each section that may apply shows a digit or a dash, and the worksheet shows zeros. Conditional formats that scale a number, and hidden columns of quantities, are refused too.
- **Tests.** `count_with_a_hidden_zero_or_a_date_cell_is_refused` and `count_that_the_worksheet_hides_is_refused`, both seen failing; `fault_tests/file_import/hidden_zero_writes_off_stock.py`.
- **Cost.** None.
