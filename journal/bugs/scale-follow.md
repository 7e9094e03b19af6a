# scale-follow: `follow` took data from other nodes than `--peer`

- **Found by:** A model tester, on real processes.
- **Symptom:** On hubs it failed five times with `another confirmed chain`, after it had fetched the abandoned chain.
  There is no script.
- **Cause:** From reading: nodes on the same machine learned the download's loopback address, and dialed it.
- **Fix:** The temporary nodes of `follow` accept no connection.
- **Test:** `node_that_accepts_no_connections_only_dials`.
- **Cost:** None.
