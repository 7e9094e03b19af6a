# storage-8: with a slow clock, a write waits for the whole merge (open)

- **Found by** a model tester. A write took 3 to 5 s during a merge of 2 million entries, on a device whose clock was an hour behind.
- **Cause.** Each own write is ordered before the merge, so the view executes the merge again, finally while it holds the write lock.
- **Fix.** None tried.
- **Test.** `known_issues/storage/write_waits_for_merge.py`. It measures latency, so CI skips it.
