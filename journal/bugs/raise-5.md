# raise-5: a retry across the raise counts twice (fixed for new writes)

A model tester found it on real processes, before [rules version 3](../ledger-rules-3.md) was frozen.

- **Cause.** An entry that is written under an earlier version has no request.
- **Fix.** [Entries now record their request](../retries.md) under every rules version, and those of rules 3 and 4 match later ones.
  The test is `a_retry_across_the_raise_to_rules_5_counts_once`.
- **A gap in that fix.** Under rules 3 and 4 an entry first had only the ledger's request, and no tag, so it did not match an attempt under
  rules 1 or 2. The fault check with an upgrade found that. It now has both.
- **No fix for an attempt that an earlier release saved under rules 1 or 2.** Its bytes equal those of a second, real movement, and earlier versions reject a request as `malformed`. Only a flag on every legacy movement would cover it.
- **No fix in the precheck.** The retrying node lacks the first attempt or its key. It could only refuse or flag every keyed write that equals an earlier
  one of its device, and two equal issues are plain use. In the test, the second attempt is written under version 2, which has no field that could set the flag.
- **Test of that limit.** `known_issue_a_retry_from_a_backup_that_precedes_the_rules_upgrade_counts_twice`.
