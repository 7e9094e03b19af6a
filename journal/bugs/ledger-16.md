# ledger-16: A count's dialog missed movements that cancel out

A model tester found it. See `console-2.md`.

**Cause.** The same.

**Fix.** The same. The tester's script sends the console's former request, without `instance`, and still shows no flag. That request is byte for byte the one of a client that read the row after both movements, so the node cannot decide it; flagging it would flag every such count. Rules version 3 does not change that.

**Test.** See `console-2.md`.

**Cost.** Other clients must pass `instance` to get the check.
