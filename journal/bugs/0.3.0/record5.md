# record5: A restored device answers 400 to an action on a closed conflict group

A model tester found it on 9143f610, with the record check. Release 0.3.0 does not have it.

- **How it showed.** On a wiped or restored, offline device, `POST /v1/conflict-groups/{id}/correct` with an `Idempotency-Key` was
  `bad_request`: "item count 0 is outside the limits of one request". docs/api.md promises `{"items": []}` for a closed conflict.
- **Cause.** The fix of [history2](history2.md), in `crates/kumo-replica/src/local_log/refusals.rs`, wraps `ItemCount(0)` in
  `EarlierAttemptPossible`. `close_group` in `crates/kumo-http/src/conflict_groups.rs` matches only the bare error. By that code, its two
  409 `condition_failed` responses become this 400 too.
- **Script.** `fault_tests/decisions/restored_device_refuses_closed_group.py`.
- **Fix.** The route answers a closed group with no receipts, also if the node may have lost an earlier attempt. The script tests it.
