# T23: two tests of the fault check required no fault, and upgraded from the same program

A model found it by reading the tests.

- **Fix:** the test of rules 5 requires a fault. The extended cases `promise_check/kumo_check` run seed 7301 for 240 s, and `--upgrade-from` with each released program.
  Each requires a partition. `--upgrade-from` takes `--rules-version`, so that it can start from the rules of its release.
- **Found:** seed 7301 showed a second message for an outcome that a snapshot skipped, on a restored device. The guarantees allow that delay, so it has the
  conditions of the first message, and the node must answer in the end.
- **Open:** `cargo test` has no released program, so its upgrade test covers only the restarts and the raise.
