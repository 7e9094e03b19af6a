# storage11: an amendment without the precheck took protected stock

A model tester found it on real processes.

- **How it showed.** With `precheck=false`, a restored device amended an issue of 1 to 100, which its precheck refused.
- **Cause.** `takes_protected_stock` ignored decisions.
- **Fix.** A refusal also binds an amendment that raises an outflow. Goods that have left are recorded by an outflow with `override_escrow`.
- **Tests.** `protected_stock.rs` in the interface tests: `amendment_without_the_precheck_takes_no_share_of_another_member`.
  `fault_tests/escrow/amendment_without_precheck_spends_protected_stock.py`.
