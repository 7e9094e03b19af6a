# console-test-reconcile: A browser test raced with a reconcile

A model saw it once, with eight test files on four busy cores. A console test of unknown name had failed once in CI.

- **How it showed.** "a movement that equals the variance of an old count asks whether that includes it" read 55 instead of 25.
- **Cause.** Its setup received 30 now, and dated a count of 25 an hour earlier. The hub's reconcile rightly adds the later receipt to that count, so the
  test passed only if it ended first. With a pause before its assertion, it failed too.
- **Fix.** The count follows the receipt, and the clocks advance by an hour. The assertion is the same, and passes after that pause.
