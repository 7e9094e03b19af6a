# closing-1: a power loss on btrfs counts as a restore (open)

- **Found by** a model tester, in a recorded check. An offline device refused writes for 5 s, and an only hub reported lost data.
  No data was lost. 0dcaae3 does not have it.
- **Cause.** The replay of btrfs's log can change the change time of `data/origin`, by which a node recognizes copied files.
- No fix was tried, and there is no test.
