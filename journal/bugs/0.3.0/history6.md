# history6: a removed device's rejected count included later movements

A model tester found it on 2dee6307.

- **How it showed.** 1,000 instead of 130, flagged.
- **Cause.** A rejected count set `last_count`.
- **Fix.** Under rules 6 only a `concurrent_count` does.
- **Tests.** `late_decisions.rs` in the ledger tests: `rejected_count_includes_no_movement`.
- **Cost and limits.** Open: on a row with an earlier real count, the rejected count's counter still makes an amendment post
  nothing. That row is flagged.
