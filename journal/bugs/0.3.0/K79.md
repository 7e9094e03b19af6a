# K79: A read sees part of a long request (D37)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Open, and not attempted. A fix is possible.
- **What was considered:** Views, batches and checkpoints would all have to end between requests. A peer cannot tell a request's end from a run's, so entries would need a mark, and one slow upload of 250,000 lines would delay everything that follows it. A `batch` applies as a unit today.
- **Test:** `known_issue_a_read_during_a_merge_sees_a_part_of_a_long_request`
