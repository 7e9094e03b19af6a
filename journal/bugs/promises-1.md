# promises-1: hubs advise a waiver during partitions

- **Found by** a model tester, in recorded runs with only partitions and restarts. Everything merged later without a waiver.
- **Cause.** A hub took an entry for lost if no linked peer offered it and no site had announced it. A cut between two batches of an
  upload leaves a hub with an entry whose dependency is on the sender.
- **Fix.** Loss needs evidence. A hub asks every other hub, every writer that waits for the entry (also indirectly), and the log's writer if
  it knows that. It advises and accepts a waiver only after each has signed that it lacks the entry, or was removed. A device advises one
  only after every hub has answered so. `Node::waive_logs` on a device now asks a hub, as only the HTTP route did.
- **Tests.** `a_waiver_waits_for_each_writer_that_depends_on_the_missing_entries` and `a_waiver_waits_for_a_partitioned_hub`.
- **Cost.** A waiver needs every hub, and needs this release on those members and their relays. While an entry is missing, each hub sends
  them a query every 1 to 16 s. A hub forgets the answers when it restarts.
- **Rejected.** Counting a writer that the fleet table lists as connected as an answer. That table is unsigned and lags, so a timeout
  would decide.
- **Limit.** A log's id does not reveal its writer. If no hub has any part or announcement of a log, and every dependent writer has lost its
  copy, nobody can know of another one. A hub of an earlier release keeps its old advice.

## A waived entry that turns up (no fix exists)

A write `w` depends on an entry `d` that every reachable node lacks. In the first execution, no copy of `d` exists. In the second, a
device that is switched off has one. The hubs receive the same messages in both until the admin waives `d`. The first requires them to
confirm `w`, by P1, so they do in the second too. By P2, `d` can then only follow `w`, or become a conflict if its index was waived.
