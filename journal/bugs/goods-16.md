# goods-16: the order of two legacy corrections decides the loss

A model tester's own model of the goods found it, before [rules version 3](../ledger/ledger-rules-3.md) was frozen.

- **Cause.** A corrected legacy offer took the waybill's early receipt, so the first correction got it.
- **Fix.** Legacy offers are matched at their position, or when their record is converted. Both orders now give the same handoffs and no loss.
- **Limit.** The order still decides which of the two keeps the name and which gets the alias, so the tester's script, which compares lists in name order, still fails.
  No quantity differs. The first correction must list its handoff under some name before the second is written, so equal names in both orders would need a
  handoff to be renamed, which the frozen rules never do.
- **Test.** The goods model compares both orders of the corrections, with `Upgrade` and `ReusedWaybills`. It shows this case in few seeds, none of them a default one.
