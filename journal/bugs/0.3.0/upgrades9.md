# upgrades9: `acknowledge-loss` aborted a node without a genesis record

A model tester found this regression on dbf69b5f. Release 0.3.0 passes.

- **How it showed.** A new or wiped node with a damaged log aborted each time that its operator followed the advice of its status.
- **Cause.** The acknowledgement read the checkpoint count of a chain that did not exist.
- **Fix.** Such a node records only that it must recover. The recovery records the count.
- **Tests.** `fault_tests/storage/damaged_empty_device_aborts.py` failed first.
- **Cost.** None.
