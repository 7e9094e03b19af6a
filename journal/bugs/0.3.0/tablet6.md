# tablet6: A join on a full disk blamed the network

A model tester found it on 2dee6307.

- **How it showed.** It waited 60 s, and reported that no peer is reachable.
- **Cause.** The failure to store the genesis record did not reach the download backoff.
- **Fix.** It does.
- **Tests.** `join_on_full_disk_blames_network.py`.
