# parts10: hidden zeros were imported, and visible ones refused

A model tester found it.

- **How it showed.** A count of 0 that a conditional format hid wrote off its lot. One that was shown as an en dash or a word was refused.
- **Cause.** The reader ignored `cfRule`, and knew only the literal `"-"`.
- **Fix.** It refuses a 0 in a column with a conditional number format that hides zeros, a white zero section, and a column of width 0. Any dash or word is visible.
- **Not changed.** Font colours are not read, and a non-zero figure in the format `;;;` is imported.
- **Tests.** `count_that_the_worksheet_hides_is_refused` and `count_with_a_hidden_zero_or_a_date_cell_is_refused` have the cases. The tester saw the scripts fail: `fault_tests/file_import/conditional_format_hides_zero_count.py`. `fault_tests/file_import/visible_zero_count_is_refused.py`.
