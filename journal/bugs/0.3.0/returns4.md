# returns4: a return after an amended scanned part left its source wrong

A model tester found it.

- **How it showed.** The false loss of [clerks5](clerks5.md) was missing from the return, with no flag.
- **Cause.** A return copies its quantity from the line.
- **Fix.** A line records that an amendment gave a whole receipt a loss while it had a balance. A return then flags both sites. The false loss remains.
- **Tests.** `return_after_the_amendment_of_an_early_part_flags_the_source` failed first. `fault_tests/shipments/return_after_amended_scanned_part.py`.
