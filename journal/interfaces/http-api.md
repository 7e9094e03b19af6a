# The HTTP API and the commands

## The worst gaps between interfaces

`kumo bench interfaces` showed two cases in which the interface cost several times the work below it. The figures are
medians in milliseconds of three alternating runs on an idle 32-core machine. The two changes touch different cases, so
each row is one change's gain by itself.

| Case | Library | Before | After | Change |
| --- | --- | --- | --- | --- |
| 1,000 history items over HTTP, small view | 0.02 | 1.82, 1.77, 2.46 | 1.03, 0.78, 0.69 | Write the JSON directly |
| The same, 1,000,000 rows | 0.7 | 3.34, 3.50, 3.44 | 2.12, 2.07, 1.58 | The same |
| 10,000 writes through the CLI, 1,000,000 rows | 22 | 80, 76, 67 | 39, 42, 43 | Print the response without parsing it |

The profile of history showed serde escaping field names and hex, and parsing each operation's JSON again to make a
`RawValue`. The direct writer costs a second description of the item, for OpenAPI; a test compares their fields. The CLI
built a `serde_json::Value` of 10,000 receipts only to print it.

A wrong guess: that the CLI's 3.5 ms for a point read was ours to fix. On a loaded machine `kumo --version` took 2.6 ms
of CPU time and `/bin/true` 1.7 ms, so it is largely process start.

Not done: an index of tasks by site. The filter scans 100,000 tasks in 5 ms, and an index would add a row write to task
operations on every peer of a merge.

## One item at every site

With those two fixed, HTTP adds a round trip and the CLI a process start, and the largest cost that is ours is in the library: this read
opens two ranges per site. It took 1.7 to 3 ms on a flushed view and 9 to 12 ms on one with many unflushed layers, as after a merge
(loaded machine, `fast` profile). Medians in milliseconds of three alternating runs there:

| Cumulative change | 10,000 rows | 200,000 rows |
| --- | --- | --- |
| None | 0.21, 0.20, 0.32 | 4.8, 4.5, 4.8 |
| Seek within the first page, without rebuilding keys | 0.22, 0.27, 0.28 | 4.4, 2.4, 4.5 |
| Do not search each layer for the range's end | 0.17, 0.15, 0.18 | 4.3, 4.3, 3.2 |

The first change was a wrong guess, and gains nothing measurable on these views: the profile, taken afterwards, was binary searches in the
layers. Idle, on 1,000,000 rows, the read now takes 2.5 to 5.8 ms, against 1.3 before this round's changes to
the view engine, so it is still a regression directly after a load. The rest needs one cursor that seeks forward, which `Rows` does not offer.

## Where a read runs

Reads use the published view and never enter the core thread. Small ones run on the network thread, and scans and large
pages on the blocking pool. The two paths were compared only through the benchmark's small cases: idle, both answer in
0.17 to 0.18 ms. At a load average of 55 on 32 cores, in one run, the inline one took 0.05 ms (p99 0.14) and the pooled one
0.14 ms (p99 1.15). A merge saturates the machine, so both paths stay.

The core thread takes local requests before peer messages, then gives peers as much time as the requests took. Strict
priority would let a stream of 10,000-line writes, about 20 ms each, starve votes. This was reasoned, not measured.

## Behaviour that was open

| Question | Choice | Why |
| --- | --- | --- |
| `min_confirmed_length` times out | 504 | A 200 from an older view looks like the answer that was asked for. |
| Unknown query parameter | 400 | A misspelled filter would return other rows. |
| Event cursor after a restart | It also holds the confirmed length | That prefix never changes, so the gap can be summarized from there on any node, with no event log on disk. |
| Boot marker's name | The key and the kernel's boot id | A backup restored to another path is still noticed, and a runtime directory on a disk is safe. |
| `1,200` in a CSV quantity | Refused without `--decimal-separator` | It is 1200 or 1.2, by locale. |
| Refused body | Discarded for up to 1 s before the error | Closing with unread data resets the connection, and the client loses the 413. |

## Found by following the documents

- Two promoted hubs that knew only the founder's address never met once it died. Address gossip is now immediate.
- A command that directly followed `kumo serve &` was refused. Clients now retry a refused connection for 1 s.
- Starting 14 hubs before adding them took 66 s, in steps that grew like a dial backoff. The guide now adds each first.
