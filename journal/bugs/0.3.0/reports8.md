# reports8: A draft that waited for a view blocked other drafts

A model tester found it on 38096a34.

- **How it showed.** `min_confirmed_length` delayed them by 29 s. It was a regression of [request-memory](request-memory.md).
- **Cause.** The permit was taken before the view was opened.
- **Fix.** It is taken afterwards.
- **Tests.** The tester's script in `fault_tests/reports`.
