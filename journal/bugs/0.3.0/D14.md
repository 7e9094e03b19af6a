# D14: a `guaranteed` issue was rejected after its device lost the site

A model found it among the exceptions that release 0.3.0 documents.

- **How it showed.** An admin changed an offline holder's sites, and the merge made its issue a conflict.
- **Cause.** The site check preceded the draw on the reservation.
- **Fix.** Under rules 6, a merge applies an issue that its writer saw applied and guaranteed, if its own reservation still covers it.
- **Tests.** `protected_rows.rs` in the ledger tests: `guaranteed_issue_applies_after_its_writer_has_lost_the_site`.
- **Cost and limits.** A guaranteed issue checks its site twice. Open: a removal or a demotion still rejects it ([K17](K17.md)).
