# Rebasing the unconfirmed tail

## Problem

A late entry can sort anywhere in the loose tail, and everything after it may change its outcome. Autobase needs 140 s to
put one write in front of 200,000. The goals were 20 ms for one late write, 100 ms for 8,000, at most 3 applies per entry
under a stream of late batches, and flat memory at a tail of 9.6 million.

A prototype had measured undo plus redo of 200,000 entries at 146 ms over a `BTreeMap`, 38 ms over a hash map and 2.7 ms
over interned slots, with pre-decoded operations. So operations declare their keys, and the overlay works on slots.

## Two designs

Each executed entry keeps a record: its payload, and for each slot that it used the value before and after.

- **Whole suffix** undoes to the first changed position and executes everything after it.
- **Changed inputs** undoes in the same way, then compares each entry's slots with the values that it saw last time. If
  they are equal it repeats the recorded writes, and otherwise executes the entry.

`view_benchmark rebase` (an example of `kumo-microbench`), 200,000 entries from 30 logs over 100,000 keys, each late write
sorted first. Milliseconds of CPU from the new target to its publication, ordering included: the median of three runs'
medians, then the worst sample. Otherwise idle 32-core AMD EPYC guest. Every run equals a plain replay.

| Keys | Late writes | Changed inputs: ms | Applies | MiB | Whole suffix: ms | Applies | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Uniform | 1 | **10.3**, 11.0 | 3 | 26.9 | 20.0, 21.8 | 199,982 | 26.9 |
| Uniform | 8,000 | **23.6**, 36.3 | 16,369 | 33.1 | 33.5, 37.5 | 223,980 | 33.1 |
| Zipf | 1 | **9.5**, 11.5 | 223 | 22.2 | 18.1, 18.8 | 199,982 | 22.2 |
| Zipf | 8,000 | **27.2**, 29.3 | 124,514 | 26.5 | 29.5, 32.8 | 223,980 | 26.5 |
| 8 nearly empty keys | 1 | **10.3**, 15.9 | 105 | 25.8 | 24.4, 26.3 | 199,982 | 33.0 |
| 8 nearly empty keys | 8,000 | **36.9**, 42.7 | 155,759 | 40.2 | 43.5, 48.0 | 223,980 | 50.5 |

**Changed inputs is the default.** `RebaseStrategy::WholeSuffix` is the other, and the property test runs both.

- The guess was that it would lose on hot keys, where most inputs change and the comparison is wasted. It did not: a
  failed comparison reads only what the execution reads next. On nearly empty keys a difference also dies out, because a
  rejected issue absorbs it.
- It costs no more memory. Undo needs the value before, and confirming without execution needs the value after, so both
  designs keep the same records. Whole suffix used more on hot keys, where each execution wrote its conflict row again.
- It is still linear in the suffix, at about 50 ns per entry. Per-key version chains would skip unchanged entries, but
  their positions, the order's hash and the outcome list change anyway. That was not built.

## Making the redo cheap

The first version took 23.6 ms for one late write and 57.7 ms for 8,000 (Zipf, changed inputs; whole suffix 51.9 and
65.8), and missed the goal. Three changes went in together, and were not timed apart:

- A record keeps its payload, so a redo of loose entries reads only their ids. Before, it loaded every entry again. This
  costs 7.6 MiB per 200,000 entries. Loading lazily was rejected: with spilled batches, each load can decode a whole batch.
- A deep undo resets all slots in sequence and repeats the short prefix, instead of walking 200,000 records backwards.
- Records and slots are prefetched 64 entries at a time.

## Coalescing

The worker takes only the newest target, so a slow rebase coalesces arrivals by itself. That is not enough: a 10 ms rebase
keeps up with 100 late writes a second, at a full core.

This section is the first rule. [One credit and one quiet interval](#one-credit-and-one-quiet-interval) replaced it.

Each new entry earns 3 applies, and reusing 4 entries costs 1. A reorder deeper than 1,024 entries runs at once if it is the
first in 5 s, or if half the credit covers it. Otherwise it waits until late entries have stopped for twice the stream's longest
pause, or for at most 10 s (doubling to 40) plus 3 µs per entry. Reads and writes use the last published view meanwhile.

The wait first doubled from 100 ms to 1.6 s, and a unit test with arrivals 50 ms apart passed. On real processes
(`kumo bench tail stream`), **12 devices one second apart already cost 3.13 applies per entry**: each of the five doublings ran a
reorder. With the wait taken from the observed pause, 30 devices cost 2.29. One more reorder is free within 250 ms of an
isolated one, since one device's backlog arrives in several batches and would otherwise wait 100 ms for its second.

**That figure was from an idle machine.** On 8 shared cores, three runs cost 4.8, 11.4 and 5.6. The pause was measured from the
publication of the last reorder, so it was zero when the next device had arrived during that reorder, and nothing doubled the wait any
more. Entries that the view withholds also looked like the end of the stream. With both corrected (not measured apart), three runs cost 2.3, 2.3
and 2.8, and the last arrival became visible after 5 to 9 s.

One late write took 13.8 ms before the changes to the allocator, the scheduling and the engine's prefetches, and 21 to 33 ms after
them. The cause is not isolated; page faults were about a tenth of the view thread's profile.

A reorder of more than 524,288 entries always waits, for 0.4 µs per entry. The credit of a long tail covered one full reorder, so
the first checkpoint of a heal, or the first batch of a truck, started one that the next made obsolete. The lighter sides
of a heal of 2 million executed their tails twice, and a truck merge into 1.5 million loose entries executed them twice too.

Two earlier rules failed the test in which the lighter side of a heal is rebased behind a stream of checkpoints:

- A free allowance of 4,096 entries was added to the credit on every reorder, so it was spent again each time.
- Spending all the credit left nothing for the reorder that ends the stream, which is forced.

The bound of 3 holds for a stream. It cannot hold for arrivals that are over 5 s apart and must each become visible, or for
reorders shallower than 1,024 entries; there, changed inputs keeps the count low.

## One credit and one quiet interval

This rule was replaced in turn by [one scheduler](view-scheduler.md).

That rule had an isolation interval, a follow-up interval, a quiet interval, a doubling limit and a size threshold, and devices over
5 s apart each cost a reorder. Now:

- Each published entry saves up 2 applies, to at most 524,288. A reorder that the savings cover runs at once, so an isolated one and
  the second batch of a backlog need no timer, and the cap replaces the size threshold. Reusing 20 entries costs 1.
- Otherwise it waits until late entries have paused for 1.5 times the stream's longest pause, and at most 32 such intervals, from 10 s to
  3 minutes. A pause of 20 s ends a stream.
- Two entries that are not published yet also pay for one apply. That bounds the wait of a view that replays checkpoints.

No rule gives both 3 applies at every spacing and a bounded delay: 8,000 late writes change the inputs of a third of a 200,000-entry tail, so
30 devices can afford about six reorders. The limit on the wait decides where the bound ends. Thirty devices 6 s apart on 4 busy cores, one run unless stated:

| Longest wait | Applies per entry |
| --- | --- |
| 16 intervals, 60 s | 3.68 |
| 16 intervals, 120 s | 3.00 |
| 32 intervals, 180 s | 2.13, in each of five runs |

The price is a view that shows no remote write for up to 3 minutes while such a stream lasts, to save about 0.1 s of CPU per arrival. A wait that
grows with the stream's age would hold the bound at any spacing, and was rejected because it has no limit.

Adding the two kinds of payment, instead of taking the greater, failed the test of a heal's lighter side: it spent everything before the
reorder that ends the stream.

## Publishing while behind

A round applied every checkpoint of its target before it published, so a hub of low priority showed pauses of up to 91 s. A round now takes the published
entries and the chain state 262,144 entries further, read from the history. Queueing the intermediate targets was rejected, since each keeps up to 64 MiB of
batches alive. In a heal of 3 million on three hubs and 4 busy cores, one run each, `hub-00` served its first confirmation after 2.6 s instead of 15.5, and paused for
1.9 s instead of 11.4. The heal itself took 16 s instead of 28, since the machine was less busy. The lighter sides' devices peaked at 199 MiB instead of 173.

A lighter side must execute its own tail again for each publication, so it publishes once twice that many entries are confirmed. Publishing only the confirmed view
would avoid that, but a node's `confirmed_length` would then depend on the view that a request selects.

## What a local write waits for in a heal

Timers with the thread's CPU time and run-queue delay, on the three devices of that first run (28 s, write p99 91 ms):

| Waits of 5 ms or more | Count | Total, ms | Of which CPU; run queue |
| --- | --- | --- | --- |
| fsync | 282 | 4,098 | 12; 1,464 |
| A peer's message on the core thread | 35 | 812 | 110; 560 |
| Of those, decoding a block for a checkpoint's hash | 2 | 110 | 23; 89 |
| A receipt | 2 | 23 | 0; 22 |
| The view's write lock | 0 | | |

**Both suspects were wrong at this size**: neither large segments nor the write lock showed. The disk and the cores, which all nodes share, did. The lock was still
held while each local write of a round was looked up in the new order, which can order a segment, and a receipt could do that on a device's only network thread.
Both have moved, with no gain measured. Decoding a block on the core thread remains, at about 12 ms each.

**Wrong guess:** that one late write had become slower through mimalloc's purging. It causes about 200 page faults, and the kernel has about a tenth of the view thread's
profile. The redo loop has 47%, and waits for memory: only a record's first slot was prefetched, and the others were 28% of `apply_records`. All are prefetched now.
The shared machine's noise was larger than the gain.

## Spilling

Past its budget, the window's older entries become a segment: a file with each key's value before the segment and every write
to it. The keys' last values go to a second view store, which reads stack on the confirmed one. A checkpoint that matches
any prefix of a segment takes its rows from the file. An undo reverts whole segments.

`view_benchmark tail`, 3 million standard operations on 900,000 rows, CPU on a heavily loaded machine, run side by side:

| Stage | First version | Now | Applies |
| --- | --- | --- | --- |
| Apply and spill | 7.8 s | 5.0 s | 1 per entry |
| Restart | 0.17 s | 0.28 s | the window only: 142,506 and 198,006 |
| Confirm in 30 checkpoints | 1.4 s | 1.7 s | 0 |

The first version kept half of the window at each spill, so every entry was copied and published twice, and it grouped
writes through linked lists. Now an anchored window keeps a sixteenth, and a counting sort groups the writes. Confirmation
did not change, so its difference is the machine's noise.

At 9.6 million, on the paged store and the same loaded machine, one run: 27.0 s to apply and spill with at most 48 MiB in the
window, 0.09 s to restart with 78,002 applies, and 5.9 s to confirm with none.

**A merge should not spill.** A spill rewrites nearly every page of the overlay's store, since task names are random, and a
compaction followed each one. With a 48 MiB window that was half full on average, a truck's 240,000 entries always spilled
before they were published. Three changes went in together: a settled anchored window is spilled at 8 MiB, the budget is
64 MiB, and compaction waits for an idle moment. A device's view thread took 0.46 s for the merge instead of 0.60 at a tail of 1.5
million, where the store is still small, and a restart 0.45 s instead of 0.78. The larger budget raised the truck's peak RSS from 210 to 257 MiB,
because a spill copies much of the window. A round with over 131,072 entries left therefore spills at 40 MiB (191 MiB, at a tail of 2 million).

**A bug that the property test found, at seed 76.** The overlay store got only the rows whose value differed across a
segment. A conflict that a segment created and then resolved had no row there, and appeared once a checkpoint confirmed its
creation alone. The store now gets every written row.

Entries are matched by id. Their 128-bit hash would not do: XXH3 collisions can be constructed, so a stolen key could fork
with two entries of one hash. Instead the overlay is discarded whenever the graph withdraws a held entry, or a writer in it
changes roles.

## Regressions after 0.1.0

The outage benchmarks had not run since that release. One run each on idle 8-core guests; the newer builds have no LTO.

| | 0.1.0 | Found | After the fix |
| --- | --- | --- | --- |
| One late write before 200,000 entries, ms | 16 | 249 | 17 |
| 8,000 late writes, ms | 30 | 228 | 89 |
| Writing an anchored tail, µs per entry | 11 | 32 to 35 | 15 |
| Truck merge into it, s | 0.5 | 7.7 to 8.2 | 0.9, with the truck on other cores |

- **Rules version 2 enlarged the window.** Each inflow also writes its site's 66-byte counter row. That tail then passed the 40 MiB at which a round with over 131,072 entries left
  spills, and a spill discards the undone records. A reorder that reuses its records may now fill the whole budget.
- The third set of 8,000 still spilled (205 ms), because each reorder leaves garbage. An idle window near its budget is now compacted (94 ms).
- **The counter row also chains a site's inflows.** One late inflow executes every later one of its site: 14,459 entries instead of at most 236, and 120,000 instead of 70,000 for 8,000 late writes.
  That is not fixed. A row per bucket would shorten the chains, and changes the rules.
- **The scheduler paused for twice the cost of a round, first executions included**, so a node that received a long tail worked a third of the time. Only repeated entries count now.
- **The slow merge was the benchmark's.** The truck's 30 views now reorder at once, where 0.1.0 postponed that, and they took every core from the measured devices, whose own CPU time was
  unchanged. `--late-cores` separates them. The first guesses, the store's deltas and the dialing, were wrong: the profile was flat, and the uplink came at once.

Release 0.1.0's published figures came from a machine at a load of 40 to 500: 27 and 86 ms for the late writes, and 4.4 s for that merge. `kumo bench heal` overloads 8 cores. There 0.1.0 took 92 s, and
its heaviest side lost its order, which it kept on 11 cores. Two newer builds kept it, in 109 and 128 s, but that side's devices executed 0.6 to 0.7 of their tail again.

The final runs left two regressions open. One merge of three into the long tail took 32 s instead of 0.9, and its logs were not kept. Throughput on 8 cores fell from 111,000 to 133,000
operations per second to 84,000: a hub's unnamed threads take 2.1 s instead of 0.5, and its disk has doubled. The hubs' new search index is the suspect.
