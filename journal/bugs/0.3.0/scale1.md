# scale1: a `duplicate` receipt becomes `writer_revoked`

A model tester found it in [the large record](large-record.md).

- **How it showed.** A wiped tablet answers a retry with `duplicate`, and is demoted. The receipt then says `writer_revoked`, although the first attempt counts. A client that enters the write again counts it twice.
- **Cause.** `kumo-view/src/outcome.rs` gives `REVOKED_DUPLICATE` that name.
- **Fix.** Under request version 2, which rules 6 select, the outcome is `duplicate`. Release 0.3.0 has confirmed the old code under the old name, so earlier rules keep both.
- **Cost.** None.
- **Tests.** `the_retry_of_a_removed_writer_is_a_duplicate_from_request_version_2_on`, which failed first, and `fault_tests/retries/duplicate_becomes_writer_revoked.py`.
