# parts9: a reduced dispatch reopened an acknowledged loss

A model tester found it.

- **How it showed.** An offline acknowledgment of 15 became a conflict once the loss was 5. Its correction left the 5 open.
- **Cause.** The correction omitted the whole acknowledgment.
- **Fix.** It acknowledges what remains, if its writer saw only that receipt's loss, and nobody else has acknowledged any of it. Otherwise the rest may be other goods, and stays open.
- **Tests.** `correction_of_an_acknowledgment_covers_what_remains_of_its_only_loss` failed first. `fault_tests/shipments/reduced_dispatch_reopens_acknowledged_loss.py`.
