# Retries in the engine

## Problem

Only the writer's disk had its idempotency keys. Rules 3 added a 16-byte hash to each keyed operation and a permanent row for it, which
took the upload from 9.5 to 25 bytes per operation. A custom application had nothing: a model tester's counter showed 2 after a wipe and a retry.

## Keys that the node issues

A key is the start of the process's log id and a sequence number. Both codecs predict the number from the log's previous one.

| Question | Options, and the choice |
| --- | --- |
| Where the request is | A prefix of the operation needs a gate, and breaks the columns of opaque operations. New entry kinds were chosen. No released entry has one, so they need no gate, and also work before the protocol is raised. |
| The number | An offset from the entry's index differs between the logs of a pack. A difference from the previous entry cannot be read after a waived gap. The entry has the absolute number, and only the codecs take differences. |
| Reuse with another body | A hash in the entry costs at least a byte. Instead the key's text has a checksum of the body, so any node refuses another body without any state. The cost is a request for the key that carries the body. |
| Rows | A high-water mark per log calls a lost request a duplicate once a later one is saved. One row per member is rewritten for every entry, and with its gaps changes whole in every merge. One row per 1,024 numbers was chosen. |

A first attempt can be ordered after its retry has been collected. Doubting every old keyed entry would flag a whole outdated backlog, so one
row per member has the last period in which it used a key after a restart. Only that can precede a first attempt.

## Keys that the client chooses

A tag of 32 bits against a window of 256 would lose 52 of a year's 876 million writes as false duplicates, so a fingerprint has 47 bits. The
application supplies 15 of them from the operation, or the entry has two more bytes. A member's fingerprints are in 32 rows, since a single
one of 2 KB would be copied into the undo records by each write. Counting each line as a request would let one import displace the window,
so 1,024 lines share a fingerprint.

A wiped node that has caught up has missed no request by the view's count, and yet has forgotten them all. Entries therefore state the number of
requests that the *disk* has records of, and the node reloads the others from history. Refusing all keyed writes until then would stop an offline
device, so those are saved as possible duplicates. Its two executions are equal to the node: in one the key was used before the wipe, and in the other it is new.

## Wrong guesses

- The first version mixed the operations into the tag. The goods model then showed a retry across the raise to rules 5 counting twice, and
  matching it needs the tag to be a prefix of the hash that rules 3 attach. Such a backlog leaves its fingerprints until its member has made 256
  more tagged requests.
- Matching short and long tags by their common 32 bits would have lost a write on about one in 2,000 devices with a backlog of 8,000 such entries. A write's first
  operation now always has the short form.
- **An operation that is idempotent may be repeated.** That holds only if nothing lies between the attempts. A forgotten `kv.put` overwrote
  a newer value, and a `task.create` reopened a completed task. Only operations that flag their rows now apply as possible duplicates.
  A version in each value would decide the first case, but not a deleted row.

## Cost

Bytes per operation that keys add, for 30 logs of 2,000 operations, from `requests_stay_within_their_byte_budgets`:

| Key | Pack | Coded stream |
| --- | --- | --- |
| Issued, with 2% of the numbers unused | 0.043 | 0.019 |
| A client's, with the application's hash | 4.003 | 4.001 |
| A client's, without it | 6.004 | 6.001 |
| A client's, for a write of 2,000 lines | 0.008 | 0.008 |

## A write that the view remembers in part

A model's recorded check (`kumo check --seconds 240 --backlog 20000 --seed 7301 --period-entries 20000`) found nine lines of one
request applied twice, with no flag. A write's first operation and its others have fingerprints in different rows, which expire
separately. A wiped node evaluated only the first, saw `duplicate`, and saved the whole write again. It now does that only if the view
recognizes every surviving operation, and otherwise returns the reloaded first attempt.

A retry that completes such a write starts with `Request::Duplicate` entries, which have no tag. After a second wipe, the reload found only the
partial attempt, and the view could remember its prefix but not the retry's suffix. The reload now derives an attempt's start from any of its
tagged entries, records every attempt, and checks the longest. The test is `a_write_that_a_retry_has_completed_counts_once_after_a_second_wipe`.

## Reloaded keys and the mirror

Reloaded keys reached the mirror only through its next replacement. If a nearly full disk refused that, a later write mirrored the request count
without them. Damage to their WAL frames then started no second reload, and a retry applied twice.

| Option | Result |
| --- | --- |
| Reload after any WAL damage | Not built. An offline device with pruned history would refuse its clients' task and value writes, although its mirror has every key. |
| Refuse writes until the replacement | Not built. It takes the last free space from the writes. |
| **Append the keys to the mirror, with reserved space** | Chosen. A full disk fails the reload instead, and the count stays low. |

A crash between the two fsyncs still leaves records in the WAL only. A start that finds such a record together with WAL damage reloads.
The test is `a_retry_counts_once_after_a_wipe_a_nearly_full_disk_and_damage_to_the_wal`.

## Another body under a lost key

After a wipe, another body under a client's old key applies, once, as a new write. With its disk, the node answers 422. The entries cannot show
the reuse: a tag hashes the key together with the body, so in one execution the key is old, in the other it is new, and no node's bytes differ
in a way that it can compute. Showing it among N keys, with a false refusal for a share p of new keys, takes log2(N / p) bits of the key alone in each entry.

| Option | Bytes per write | Result |
| --- | --- | --- |
| **The tag as it is** | 4 | Chosen. A client that keeps its keys unique is never refused. |
| A tag of the key alone | 4 | With 28,000 reloaded keys, one wiped device in ten refuses a new key within 8 days. A retry also no longer matches an attempt of rules 3 or 4, whose hash covers the body, so it can count twice. |
| A further hash of the key, of 40 bits | 9 | Every camp downloads it, for a budget of 4.5 bytes. An offline node that has only a snapshot still cannot check it. |

The figures are computed, not measured. An issued key has a checksum of its body, and is refused on any disk.

`kumo check` reported three such requests as P5 violations, because a wiped node refused them as `retry_undecidable`. That node takes the request
for a new write, which may repeat a lost one, so the refusal is right. The checker now accepts it if the node has lost its disk since the key's first use.

Two more runs of that command had no such violation. One of them reported two receipts that applied twice. Their device had been wiped 2 s before, had 1,900 keys to reload,
and had neither a quorum nor a link to a hub, so it did not wait. Such an entry flags its row, as the guarantees say. The checker does not read flags, and still reports it.
