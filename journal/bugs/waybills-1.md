# waybills-1: one doubtful trip flags every later trip of its waybill (open)

- **Found by** a model tester, on real processes. The fix of [pallets-2](pallets-2.md) and its siblings caused it.
- **Symptom:** after one acceptance by content of a reused name, each later trip flags both sites. Quantities stay right.
  The script of [shelves-1](shelves-1.md) fails again for the same reason.
- **Cause:** doubt about a waybill is permanent.
- **No fix was tried** before version 3 was frozen. The earlier behaviour was worse: unflagged wrong stock. An acceptance that
  ends the only open offer with an equal quantity could flag without the mark. There is no expected-failure test.
