# T12: the fault check accepted `confirmed` past the confirmed length forever after a removal

A model found it by reading the checker.

- **Fix:** such a receipt is accepted only while the node has not shown its readmission, the readmission is not overdue, and the entry is at most in its checkpoint.
- **Planted faults:** `own_receipt_is_confirmed_past_the_confirmed_length_only_until_the_readmission` in `crates/kumo-cluster/src/check/promises/tests/access.rs`.
