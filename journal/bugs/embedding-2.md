# embedding-2: a guarantee ignores the prepared bytes

- **Found by** a model tester, with a custom application: a `guaranteed` operation was rejected.
- **Cause.** A local write passed the bytes before `prepare` to `may_use_escrow`.
- **Fix.** It passes the bytes that it signs. This costs nothing.
- **Test.** `custom_application::may_use_escrow_gets_the_prepared_bytes` in kumo-node.
