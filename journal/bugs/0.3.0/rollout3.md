# rollout3: a report named no writer after an interrupted upload

A model tester found it on 2dee6307.

- **How it showed.** `issued` was 0 of 8,000, with no warning.
- **Cause.** Any contact after the period counted as complete.
- **Fix.** The report names each writer whose announced entries the node lacks.
- **Tests.** `fleet.rs`: `a_report_names_a_connected_writer_whose_announced_entries_are_missing`.
- **Cost and limits.** Open: if the link fails before the writer's backlog is announced, the report still names nobody. The script
  showed that in two loaded runs.
