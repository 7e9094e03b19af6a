# browser5: The trace of a misspelled lot reported that no site has it

A model tester found it on 2dee6307.

- **How it showed.** `417` for `00417` gave "No site has this lot", and its hold stopped nothing.
- **Cause.** An empty report was shown as a result, whether or not the lot exists.
- **Fix.** The page says that it knows no such lot and suggests stored ones. A hold or a date for it asks first, since a lot can
  be recalled before it arrives.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "the trace of a misspelled lot suggests the stored one".
