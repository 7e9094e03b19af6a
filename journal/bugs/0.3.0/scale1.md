# scale1: a `duplicate` receipt becomes `writer_revoked` (open; not attempted)

A model tester found it in [the large record](large-record.md).

- **How it shows.** A wiped tablet answers a retry with `duplicate`, and is demoted. The receipt then says `writer_revoked`, although the first attempt counts. A client that enters the write again counts it twice.
- **Cause.** `kumo-view/src/outcome.rs` gives `REVOKED_DUPLICATE` that name. The outcome has its own code, so a fix needs no new rules.
- **Test.** `fault_tests/scale/duplicate_becomes_writer_revoked.py`. After a fix, remove `REVOKED_DUPLICATE` from the promise check, and let its model expect `duplicate` first.
