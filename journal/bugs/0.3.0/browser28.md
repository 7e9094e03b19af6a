# browser28: History and Conflicts described a release and a task wrongly

A model tester found it on 2dee6307.

- **How it showed.** A release of 18 was shown as one of 30. A completed task's conflict had its generated name.
- **Cause.** A release was described by the operation that created the reservation. A conflict took its title from the view.
- **Fix.** `/v1/subjects` subtracts the draws in between, and gives `remaining_quantity`. Conflicts read a missing title from it.
- **Tests.** `crates/kumo-http/console/test/mistakes.test.js`: "History gives the quantity that a release frees" and "the conflict of a task has its site, ...".
- **Cost and limits.** For a share, or after a decision or a rejected draw, History says "the remaining" without a figure.
