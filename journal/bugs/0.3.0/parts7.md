# parts7: an acknowledged loss made a correction drop a part

A model tester found it.

- **How it showed.** The hub received the last 40 of 100 and acknowledged the apparent loss. The correction of the offline part of 60 posted nothing.
- **Cause.** The draft compared the deficit only with the open losses.
- **Fix.** It adds the acknowledged parts of the row.
- **Tests.** The tester saw the script fail: `fault_tests/shipments/acknowledged_loss_drops_part.py`.
