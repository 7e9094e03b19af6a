# ledgercheck-3: a backlog's unchecked claim or acceptance is `not_found`

A model tester found it on real processes. Version 3 is frozen, and keeps it.

- **Cause.** A legacy operation matched only legacy instances, because one that saw no instance has the bytes of any operation of version 1.
- **Fix, in [rules version 4](../ledger/ledger-rules-4.md).** The entry's `writer_applied` tells them apart, and `Transaction::is_rejected_by_writer` gives it to the rules. Reservations had the same bug.
- **Regression, found by rereading.** A program that sent a legacy entry's bytes again could get another outcome than its peers. Such an entry now gets a request,
  which no backlog has. `resent_legacy_bytes_get_the_outcome_that_their_writer_saw` covers it.
- **Tests.** `unchecked_legacy_operation_acts_on_an_instance_that_follows_the_raise`, and `version_1_acceptance_that_saw_a_handoff_ends_none_that_follows_the_raise`.
