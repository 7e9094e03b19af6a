# A retry counts twice once views have forgotten its key (fixed)

A model tester found it on real processes, in three of five recorded runs.

- **Symptom.** A wiped device answered a retry with `duplicate`. A period started before its confirmation, and the retry was applied:
  the stock doubled with a flag, and a `kv` counter without any.
- **Cause.** Only a row of the view said that the entry was a duplicate, and that row expired. The fingerprint of a client's key, and
  the request rows of rules 3 and 4, expire too.
- **Fix.** The writer records its finding in the entry, as `Request::Duplicate`, for every kind of key.
- **Rejected.** Saving nothing needs the first attempt's id for the receipt, which the view lacks. Inferring it from `writer_applied`
  would call an ordinary rejection a `duplicate`, which clients take for saved.
- **The same kind.** A restored device cannot see the first attempt, and a wiped one may be unable to reload its keys. The engine set
  `may_be_duplicate` for those, but only stock rows showed it. It now rejects such an entry as `retry_undecidable` unless the
  application opts out. The ledger does so for all but `add`, since stock is flagged and the other operations set a state. Rejecting
  those too would turn a restored device's whole backlog of tasks into conflicts.
- **Tests.** `a_duplicate_stays_one_if_its_key_expires_before_its_confirmation`,
  `an_addition_that_may_repeat_a_forgotten_attempt_is_a_conflict` and
  `a_wiped_device_that_cannot_reload_its_keys_refuses_a_retry_after_a_bounded_wait`.
