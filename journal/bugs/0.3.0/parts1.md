# parts1: a loss of rules 5 stayed after its receipt was amended twice

A model tester found it.

- **How it showed.** A receipt of 90 of 100 was amended to 85 after the raise, and then to 100. A loss of 10 stayed.
- **Cause.** Since [trucks1](trucks1.md), the first amendment gave the receipt a part, and a withdrawal then used only such parts.
- **Fix.** It takes the rest from the parts without a receipt.
- **Tests.** `loss_of_rules_5_is_withdrawn_after_it_has_grown` failed first. `fault_tests/shipments/loss_from_before_raise_is_not_withdrawn.py`.
