# ledger-16: A count's dialog missed movements that cancel out

A model tester found it. See `console-2.md`.

**Cause.** The same.

**Fix.** The same. The tester's script sends the console's former request, without `instance`, and still shows no flag. That request is byte for byte the one of a client that read the row after both movements, so the node cannot decide it; flagging it would flag every such count. Rules version 3 does not change that.

**Test.** See `console-2.md`.

**Cost.** Other clients must pass `instance` to get the check.

**Failed attempt for clients without `instance`.** The writer's node recorded unknown refusals for each such count that differs from its `observed_quantity`,
so that the rules flag its row. No row says whether a balance has recurred, so this flags every correcting count of those clients, even on a row that nobody
else has touched, and one count no longer clears a flag. `count_of_a_balance_that_another_count_has_corrected_is_concurrent` failed, and the change was undone.
Flagging only a balance that has recurred needs a stock card for each count, and still flags a client that read the row after both movements. That was not built.
