# fleet1: A device refused every write after it had skipped the merge of its former chain

A model tester found it on f08ab6ee.

- **How it showed.** 503 `catching_up` for good, on a tablet that had fast-forwarded over two generations.
- **Cause.** The record of unmerged writes names logs that the device had forgotten, and a forgotten log read as unmerged.
- **Fix.** While the record is unresolved, a background task checks it every second, and asks a hub for the forgotten logs as
  `recover follow` does. The result is stored in `completed-merge-1.json`.
- **Tests.** `merged_device_refuses_writes_again.py`.
- **Cost and limits.** One request each time that the device forgets logs. Writes are refused until a hub has answered once.
