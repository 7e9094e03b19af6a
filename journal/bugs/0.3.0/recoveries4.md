# recoveries4: a contradicted amendment of a delivery left the source of a false return wrong

A model tester found it.

- **How it showed.** A delivery was reversed and returned, while a laptop amended it. Only the destination was flagged.
- **Cause.** Only a contradicted correction flagged both ends.
- **Fix.** So does the amendment of a void receipt, and of an outdated one whose decisions the view has forgotten.
- **Tests.** The tester saw the script fail: `fault_tests/decisions/contradicted_amendment_leaves_source_unflagged.py`.
