# bounds-5: a hub that missed an announcement waives an interrupted upload

- **Found by** a model tester, attacking the fix for [k17](k17.md). The link between the announcement's hub and the admin's hub was down.
- **Cause.** A hub consulted only its own fleet table. In 3 of 15 runs with no such fault, the hub that was promoted last lacked the
  announcement too, which is unexplained.
- **Fix, tests and cost.** See [promises-1](promises-1.md). Every hub must answer, and its answer names the writer of an announced entry.
