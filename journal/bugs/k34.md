# K34: state that grows without a bound (open)

- **Found in** the project's records.
- **Symptom:** each start of a node that writes adds a log, which takes about 250 bytes of every node's memory for good.
  Anchored entries and own receipts grow too.
- **Cause:** a log is never retired, since an offline device may still have entries of it.
- **No fix was tried.** It needs a new chain format.
- **Test:** `known_issue_the_chain_state_grows_with_each_restart_of_a_writer`, expected to fail. The other kinds of
  growth have no test.
