# commands-7: a list is cut off if its reader pauses for 10 minutes

- **Found by** a model tester.
- **Symptom:** `kumo stock --csv` into a pager ended with `view_expired`.
- **Cause:** the command's only thread blocked on standard output, and nothing read the pinned view.
- **Fix:** a second thread reads the view every minute.
- **Test:** `a_view_is_renewed_while_the_runtime_is_blocked_and_after_a_failure`.
- **Cost:** the node keeps the view while the pager is open. A command that is itself suspended for 10 minutes still
  fails.
