# rights11: A removed token kept its event stream

A model tester found it on 2dee6307.

- **How it showed.** After an account's removal or a sign-out, `/v1/events` still delivered every entry.
- **Cause.** The token was checked only at admission.
- **Fix.** The stream checks its token before each event, and ends once that is invalid.
- **Tests.** `crates/kumo-cli/tests/interface/accounts/clerk_rights.rs`: `event_stream_ends_with_its_account`.
