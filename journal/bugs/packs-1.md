# packs-1: an advised command misspelled a name

- **Found by:** A model tester, on real processes.
- **Symptom:** `choose-chain` printed a name with Rust's escapes for combining marks, so its `member add` command
  failed.
- **Cause:** `{:?}` is not shell quoting.
- **Fix:** `shlex` quotes the name. The same mistake was in the advice of `recover follow`, `join` and
  `--idempotency-key`.
- **Test:** `a_merge_that_lacks_a_revocation_names_the_command_that_lets_it_finish`.
- **Cost:** None.
