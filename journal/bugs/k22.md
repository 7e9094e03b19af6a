# K22: a retry of `kumo write` counts twice

- **Found by** the project's records.
- **Symptom:** a saved write and an unsaved one both exited with 1, and a lost response could not be retried safely.
- **Cause:** the command sent no idempotency key by default, and had one exit code.
- **Fix:** `write` and `import stock` always send a key, retry with it for 5 s, and print it if the result stays unknown
  (exit code 4). A saved write exits with 3. Reusing a key for an equal later command was rejected, because it would
  drop an intended second write. The record also says that an operation without `instance` acts on whichever row has the
  name. No fix exists for that: such an operation does not say which row its author meant, and `instance` is how to say
  it. `known_issue_an_operation_without_an_instance_acts_on_a_later_row_of_its_name` shows that.
- **Test:** `a_write_whose_response_is_lost_once_succeeds_and_counts_once`,
  `a_write_whose_result_stays_unknown_reports_its_idempotency_key`,
  `the_exit_code_and_error_object_say_whether_a_failed_write_is_saved`.
- **Cost:** one stored key per command. Scripts that compare the exit code with 1 must accept 3 and 4.
