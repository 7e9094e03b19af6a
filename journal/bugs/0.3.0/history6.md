# history6: a removed device's rejected count included later movements

A model tester found it on 2dee6307.

- **How it showed.** 1,000 instead of 130, flagged.
- **Cause.** A rejected count set `last_count`.
- **Fix.** Under rules 6 only a `concurrent_count` does.
- **Tests.** `late_decisions.rs` in the ledger tests: `rejected_count_includes_no_movement`.
- **On a row with an earlier real count,** the rejected count's counter makes an amendment post nothing at first. It also asks for a reconcile, which
  posts the difference. `an_amendment_that_follows_a_rejected_count_reaches_the_balance` in the goods model shows that, and passed with no further change.
