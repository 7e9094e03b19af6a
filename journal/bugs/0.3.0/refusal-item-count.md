# refusal-item-count: A restored node reported a refusal as "item count 0"

A model found it by reading the code.

- **How it showed.** On a restored device, a clerk's keyed write that needs the node's role got a 400 with "item count 0". So did a keyed action on a conflict group that had changed.
- **Cause.** Both routes look up the key with an empty write, and recognized its error only when `EarlierAttemptPossible` did not wrap it.
- **Fix.** They recognize both forms, give their own refusal, and keep `possibly_saved`.
- **Tests.** `restored_node_names_the_cause_of_a_refusal_that_only_looks_up_its_key` in the interface tests.
