# promises-1: hubs advise a waiver during partitions (open)

- **Found by** a model tester, in two recorded runs with only partitions and restarts. Everything merged later without a waiver.
- **Cause.** Not established. The advice is withheld only for entries that the hub's fleet table lists; see [k17](k17.md). One hub that
  gave it had no quorum, and three listed the log's writer as uploading.
- **Fix.** None tried.
- **Test.** None of its own. [bounds-5](bounds-5.md) has a script for one trigger.
