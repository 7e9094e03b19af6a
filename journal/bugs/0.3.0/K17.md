# K17: a `guaranteed` issue is rejected after its device is removed or demoted

A model tester found it on an earlier release. [k16](../k16.md) has the analysis.

- **Fixed.** The loss of the site no longer rejects it ([D14](D14.md)), and nobody else gets its protected units before a count ([D4](D4.md)).
- **Open.** No hub can tell an issue before the removal from one that a thief signs afterwards. It stays a conflict, and flags its row.
- **Test.** `k16_guaranteed_issue_rejected.py`, expected to fail.
