# fixes1: A clerk's retry of a saved write is refused with 403

- **Found by:** A model tester, on real processes of 2bcb908f. Release 0.3.0 does not have it: it came with [rights9](rights9.md).
- **Promise:** G15 and G17: a retry gets the first attempt's receipt, and a write that got a 4xx is not saved.
- **How it shows:** On an admin's node, a clerk hands a task over with an `Idempotency-Key`. The retry gets 403 `forbidden`, although the handoff is saved. So does the retry of a `lot.set` whose date an admin has changed since.
- **Cause:** `check_roles` in `kumo-http/src/scopes.rs` prechecks the body as a plain writer before the key is looked up. The first attempt has changed the owner, so only an admin could repeat it.
- **Script:** `fault_tests/retries/clerk_retry_is_forbidden.py`
- **Fix:** The route looks the key up before it returns the refusal of a role. `retry_of_a_clerk_returns_its_receipt` in `accounts/clerk_rights.rs` tests it.
