# packs-1: the advised command misspells a name (open)

Found by a model tester, on real processes.
`choose-chain` prints the name with Rust escapes for combining marks, so the `member add` command that it advises fails. See [merges-2](merges-2.md).
No fix was tried, and it has no test.
