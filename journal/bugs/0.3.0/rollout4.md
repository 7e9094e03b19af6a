# rollout4: a wrong clock moved issues out of a report

A model tester found it on 2dee6307.

- **How it showed.** `opening` -30 and `issued` 0, with no warning.
- **Cause.** Postings have the writer's raw timestamp.
- **Fix.** The device's status has a notice if its clock is more than 3 minutes from its hub's.
- **Tests.** `report_gaps.rs`: `the_status_names_a_wrong_clock`. `a_report_has_the_issues_of_a_device_with_a_wrong_clock` is expected to fail.
- **Cost and limits.** Open: cards and reports still use the wrong time, and neither the hub nor the report names the clock. Correcting the times needs clock evidence in site indexes, in unconfirmed tails and for the targets of decisions; it was not attempted.
