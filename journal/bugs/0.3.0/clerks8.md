# clerks8: amending a line of 0 with `before_count` added nothing

A model tester found it.

- **How it showed.** A receipt preceded the count of rice, and had beans typed as 0. After their amendment to 30, the row lacked them with no flag.
- **Cause.** The writer checks that a count can include a movement, but not for a line of 0. The amendment did not repeat that check.
- **Fix.** Under rules 6 such an amendment flags its row.
- **Tests.** `amendment_of_a_zero_line_before_a_count_flags_its_row`. The tester saw the script fail: `fault_tests/decisions/amended_zero_line_skips_uncounted_row.py`.
