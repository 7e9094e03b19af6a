# bounds-5: a hub that missed an announcement waives an interrupted upload (open)

- **Found by** a model tester, attacking the fix for [k17](k17.md). The link between the announcement's hub and the admin's hub was down.
- **Cause.** A hub consults only its own fleet table, and no third hub forwards announcements. In 3 of 15 runs with no such fault, the
  hub that was promoted last lacked the announcement too, which is unexplained.
- **Fix.** None tried. A waiver could require the answer of every hub.
- **Test.** `known_issues/cluster/waiver_of_announced_upload.py`.
