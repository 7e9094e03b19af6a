# imports2: a spare machine forgot its truncated import in a crash

A model tester found this remainder of recoveries3 ([storage6](storage6.md)).

- **How it showed.** The imported part enrolled the machine. After its crash, the wiped hubs accepted `trust-disk`, and confirmed over the rest: 200 units of 300.
- **Cause.** A member without a loss ignored the stored record.
- **Fix.** A node resumes any stored import. [imports1](imports1.md) ends the record.
- **Tests.** `fault_tests/backups/check_repeated_imports.py --importer=spare --crash` failed first. No tester has tried the fix.
- **Cost.** None.
