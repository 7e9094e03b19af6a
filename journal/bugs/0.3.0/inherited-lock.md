# A stopped library node's directory could stay locked

A model developer saw it once, as a failure of an interface test.

- **How it showed.** `kumo serve` reported a locked directory just after an embedded node had shut down.
- **Cause.** By reading: the lock ended only when its file was closed, and a child that another thread had forked still had that file.
- **Fix.** The lock is released explicitly.
- **Tests.** The lock test in `crates/kumo-platform/src/tests.rs` keeps a copy of the file open.
