# outages-1: a power loss empties the address file

- **Found by** a model tester, on XFS. A device whose configured hub had been replaced never synchronized again.
- **Cause.** An unsynced file was renamed over the durable one, and a later fsync committed the rename without the data.
- **Fix.** The file is synced before the rename, and its directory afterwards. The card index is also renamed unsynced, but is derived data.
- **Test.** `unsynced_content_does_not_replace_the_file`.
- **Cost.** Two fsyncs per change of addresses, on another thread.
