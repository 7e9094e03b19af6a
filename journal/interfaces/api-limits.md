# Stalled and abandoned API clients

All figures are single runs on one hub, on a loaded machine: the 0.1.0 release build against a development build.

| Input | 0.1.0 | With the change |
| --- | --- | --- |
| A write of 2,000 lines after 32 abandoned stock cards, at 3 million entries | 6.1 s; the cards took 43 s of CPU | 0.02 s; 1.1 s of CPU |
| The same, with the clients still connected | 6.5 s | 0.04 s |
| 200 unread pages of 8 MiB | 1,759 MiB peak memory | 331 MiB |

Reads and writes shared one queue for the blocking pool. Cancellation alone would not help in the second row, so writes, pages and
searches each have their own threads, and wait for them in a future that a disconnection drops.

hyper's `header_read_timeout` also ends idle keep-alive connections, so a short one would break clients that hold a connection between
requests. The short timeout therefore applies only until a connection has carried the token. A response's size is known only once it is
built, so one that exceeds the budget is discarded; making it wait would keep its memory.
