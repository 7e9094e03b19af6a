# override-lines: An override saved lines that its dialog had not named

A model tester listed it as a lead.

- **How it showed.** The dialog named one short line. "The goods have already left" then also saved a held lot in another line.
- **Cause.** A refusal described only its first failure, and the override skips the whole precheck.
- **Fix.** If the first refusal is an outflow of a completed movement, the message also has the first refusal of each other line and operation
  of that entry. The console shows that message. The reason and every outcome are unchanged.
- **Test.** `the_refusal_of_a_completed_movement_names_each_refused_line`, which failed first.
- **Cost and limits.** It describes 20 lines, and counts the rest. A line with two problems has the first. A refused count or amendment names only
  its first problem, and a problem that arises while the dialog is open is not named.
