# raise-5: a retry across the raise counts twice (open)

A model tester found it on real processes, before [rules version 3](../ledger-rules-3.md) was frozen.

- **Cause.** An entry that is written under an earlier version has no request.
- **Not fixed.** Its bytes equal those of a second, real movement, and earlier versions reject a request as `malformed`. Only a flag on every legacy movement would cover it.
- **No fix in the precheck.** The retrying node lacks the first attempt or its key. It could only refuse or flag every keyed write that equals an earlier
  one of its device, and two equal issues are plain use. In the test, the second attempt is written under version 2, which has no field that could set the flag.
- **Test.** `known_issue_a_retry_from_a_backup_that_precedes_the_rules_upgrade_counts_twice`.
