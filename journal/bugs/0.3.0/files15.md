# files15: A streamed workbook skipped the size limit

A model tester found it on 2dee6307.

- **How it showed.** A 0.8 MB file took 742 MiB, and could abort a node.
- **Cause.** The archive's total size is unknown if its entries have data descriptors, and unknown compared as small.
- **Fix.** The sizes in the central directory are summed.
- **Tests.** `crates/kumo-documents/src/spreadsheet/workbook/tests.rs`: `files_past_a_limit_are_refused`.
