# upgrades5: a protection in a waiver forgot the devices that had missed it

A model tester found it on dbf69b5f.

- **How it showed.** A tablet issued all 100 units without the protection, and was removed or wiped. The others got 100 more as shares.
- **Cause.** An entry in a checkpoint with a gap has no usable checkpoint count. The protection stored the largest value, so every removal seemed to precede it.
- **Fix.** It stores 0, so every removal and wipe follows it.
- **Tests.** `fault_tests/escrow/protection_in_waiver_forgets_unaware_device.py`, also with `--wipe`. Both failed first.
- **Cost.** After such a protection, an earlier removal or wipe needs a recount too, and the site waits for every unlimited device.
