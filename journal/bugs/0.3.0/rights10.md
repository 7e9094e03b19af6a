# rights10: A client's `stock.reconcile` changed any site's stock

A model tester found it on 2dee6307.

- **How it showed.** A clerk on a hub took 60 protected units of another site, with no flag.
- **Cause.** Only `escrow.transfer` was refused from clients.
- **Fix.** `stock.reconcile` and `clock.verify` are refused too.
- **Tests.** `crates/kumo-ledger/tests/ledger/escrow.rs`: `client_cannot_write_a_reconciliation_or_verify_a_clock`.
