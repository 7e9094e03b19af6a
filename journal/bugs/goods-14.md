# goods-14: an acceptance of version 1 ends a later handoff of its name (open)

A model tester found it on real processes.

- **Symptom.** Before the raise, a handoff is cancelled and its name reused. An offline acceptance of the first merges after the raise. It ends the second, whose rows
  are flagged. The rows of the first are wrong, with no flag.
- **Cause.** The entry has only the name, and version 1 kept no row of the first handoff.
- **No fix in the rules.** Their input equals that of a history in which the first handoff never existed. Making every such acceptance a conflict would not name its rows either.
- **Considered for version 4.** A conflict would let the group's correction flag both routes from history. But every acceptance of a 0.1.0 backlog would then be rejected,
  with all that its site did with the goods, to cover the few whose name was reused. A flag on every older row would miss the destination, which may have no row.
- **No fix on the writer's node.** 0.1.0 has written and signed the entry. A node that sees it merge could only write a new entry in its own name to set the flags.
- **Test.** `known_issue_an_acceptance_of_version_1_ends_a_later_handoff_of_its_name`, expected to fail.
