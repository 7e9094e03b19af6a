# trips9: correcting a repeated acceptance ended the next trip of its name

A rerun of an earlier tester's script found it. The fix of [week5](week5.md) had caused it.

- **How it showed.** The correction of an early acceptance of 10 ended the next trip of 50, with a false loss of 40.
- **Cause.** A corrected early acceptance always ended its line.
- **Fix.** It does not if it may repeat another receipt. As under rules 5, it takes only its own quantity, and its rows stay flagged.
- **Tests.** `corrected_repetition_of_an_early_acceptance_ends_no_later_trip`. The script failed first.
