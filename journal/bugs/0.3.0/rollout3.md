# rollout3: A report named no writer after an interrupted upload

A model tester found it on 2dee6307.

- **How it showed.** `issued` was 0 of 8,000, with no warning.
- **Cause.** Any contact after the period counted as complete, and a link counted as a contact before the writer had announced its backlog.
- **Fix.** The report names each writer whose announced entries the node lacks. A device's contact starts with its first report, which has
  its backlog, also while the link is lateral.
- **Tests.** `fleet.rs`: `a_report_names_a_connected_writer_whose_announced_entries_are_missing`,
  `a_report_names_a_writer_whose_link_has_carried_no_report`.
- **Cost and limits.** A backlog too small for a merge is not announced, so a link that fails within its first round trips can still hide
  it.
