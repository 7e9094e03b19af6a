# Retired logs

## Problem

Each process start opens a log, and the chain state kept every log for good ([k34](../bugs/k34.md)). After a year's 1.75 million starts, a device
had 585 MiB and restarted in 6.3 s, and a join downloaded 121 MB of logs. A returning truck also downloaded about 100 bytes for each start that it had missed.

The table answers two questions: is this run confirmed already, and is this head? Log ids are random. A restored device's confirmed run and
a late device's unconfirmed one can have equal bytes, so whoever decides needs a record per log. Only the hubs can afford that.

## Options

Only the last was built, so the other figures are arithmetic.

| Option | Result |
| --- | --- |
| Retire a log once its successor is confirmed | A clone or a restored disk continues from the same predecessor, and its entries would be refused or ordered twice. |
| Refuse entries that are older than a horizon | That loses saved writes. |
| A tombstone of about 15 bytes for each log | No protocol changes, but 26 MB a year in every snapshot. |
| The old table on each node's disk | Memory is flat, but the join is not. Every lookup in the ordering code could fail. |
| Every node forgets, and the leader restores a log through a checkpoint | A device could not read its own WAL after a fast-forward. Hubs need all logs for receipts, audits and merges. |
| Retire by period | A test or an admin with short periods would retire logs that cost nothing, and a burst of starts would be unbounded. |
| Retire by count. Each node knows the logs of the history that it stores, and asks a hub about others. | Chosen. |

## Design

A **generation** ends with the checkpoint that brings its new logs to 32 per member, or at least 32,768: about eight days. The **horizon** is the start of the
previous generation. A log is **retired** if its last change and its **birth count** precede the horizon. The birth count is part of the nonce, and so of the
id. It is 0 for the logs of earlier releases and of the first generation. Closed and waived logs never retire, nor do the hubs' control logs.

A snapshot has only the active logs. What a node has of the others is local:

- Each state in its table is a prefix of the confirmed log.
- A log is **known** if its state, or its absence, is exact. That holds if the log is not older than the node's `known_from`, or is listed in `known_logs`.

| Event | Effect |
| --- | --- |
| A device prunes history | It forgets the retired logs of that history, except its own and those that its WAL has or refers to. |
| A hub fetches history | It reads the headers, and knows every log again. |
| A run extends an unknown log | It is not stored. The node asks a hub for that log's state, and requests the run again. |
| A head names an unknown log | The entry is staged and relayed, and the node asks too. |
| A checkpoint changes a retired log | Its first effect states the previous state, so every node can apply it. |
| A snapshot's horizon is past the node's chain | The node keeps its old view, and installs the snapshot once a hub has stated each log that it has unconfirmed entries of. |
| A writer's log precedes the current generation | It opens a new log, without a head in the old one. So an absence of less than one generation needs no hub. |

## Safety

1. **The active set is equal on all nodes.** `apply` first drops its own state of each retired log that the checkpoint changes, and uses the stated one.
2. **A known log is exact.** A log that is not older than `known_from` was never dropped, and no skipped checkpoint retired it. A writer that states a
   late birth count only keeps its log active for longer. A hub answers for one checkpoint count and hash. The answer is used only if the node's chain has
   that count and has forgotten nothing newer, so each later change is in its table already. A fast-forward keeps `known_logs` only if the horizon has not
   passed the old chain: any change in between is then still active.
3. **Exactly once.** No node stores a run that extends an unknown log, also when it reads its WAL, and no chain is installed that would make a stored log
   unknown. The leader therefore proposes only entries past the true confirmed end.
4. **Causality.** A head counts as met only through a prefix of the confirmed log. A follower that does not know a retired head's log trusts the leader, which held the entry.
5. **Forks.** A known state has its chain hash, so runs are compared as before. Before it closes a log, a leader finishes reading the history that it has.

An answer rewrites the stored chain state, so a node uses 16 in a row and then one in about five minutes. Timers only delay requests. The simulator checks 1 and 2 against a complete table after every step, and three in four seeds use generations of 1 or 3 logs.

## What the tests found

- A wiped founder waited for an answer from hubs that only the snapshot named, and so never asked them. The members of a stored snapshot now count as members.
- That hub was blocked by its own fresh entry, and an only hub has nobody to ask. Guessing once every hub had failed to answer could order an entry twice. A hub's
  control log now states the greatest birth count instead, which costs one log for each start of a hub.
- A node with refetched history, and only a prefix of its log, showed those entries as applied. Such a checkpoint now counts as pruned until the log is known.
- A hub that had just fast-forwarded signed a revocation without the member's retired logs. It now waits for its history.
- A model tester, on real processes, found that a connected device refused a bundle with a retired log once. The import now waits for the answer.
- After damage, an own write can stay staged until a hub has stated its retired dependency. The checker had assumed that a fast-forward releases it.

## Results

These are single runs of a development build, at a load of over 100 on 32 cores. `cargo run -p kumo-microbench --example many_logs` confirms one entry per
process start of 1,200 devices, and measures one device's storage, without its view. The download before is that of 0.2.0.

| Process starts | Opening the storage | Heap; peak | Logs in a join, before | After | Logs after 4 days away |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 30,000 | 0.10 s | 5.7; 8.4 MB | | 1.7 MB | 1.2 MB |
| 100,000 | 0.29 s | 11.4; 19.6 MB | 6.9 MB | 3.0 MB | 1.0 MB |
| 440,000 | 0.16 s | 10.4; 18.3 MB | 30 MB | 2.6 MB | 1.0 MB |
| 1,750,000 | 0.17 s | 11.0; 19.0 MB | 121 MB | 2.8 MB | 1.0 MB |

- **Retirement alone was not flat.** At 440,000 starts the device took 2.4 s and 63 MB, with a peak of 187 MB. A history segment must be four times its
  chain state, and a node forgets logs only with their segment, so each made the other grow. A node that has forgotten logs now ends a segment with each generation.
  Opening also decoded the state twice. The two changes were measured together.
- **Retirement does not help a truck,** whose missed logs are all active. A snapshot now omits each log's id, and all but 3 bytes of its writer's key. A missed
  start takes 51 bytes instead of [104](many-logs.md).

## Limits

- A hub keeps every log, the retired ones [in files](log-archives.md).
- A device keeps its own logs, about 1,500 a year, for its receipts.
- Two devices of which one has missed a whole generation exchange its old logs only with a hub's answer.
- If no hub has the history of a log any more, nobody can decide its late entries. They stay on their device. A merge of its bundle could repeat confirmed ones, and was not tested. With
  that history, `a_merge_of_two_chains_with_retired_logs_confirms_each_entry_once`.
- The starts of periods still take one varint each, about 250 bytes a year. A view evaluates old checkpoints with the newest chain state, so dropping
  old starts would make an outcome depend on when it is computed. Terms were already limited to 4,096.

## A lookup that a new confirmer answers

A node accepted a response only from a confirmer of its own chain, or of the snapshot that it was installing. If its only hub was promoted after that
snapshot, it discarded every response and stayed behind. Seeds 11000206 and 2000012000183 found it. Requests for outcomes, branches and keys had the same check.

| Option | Result |
| --- | --- |
| Download a newer snapshot | Not built. A promotion makes no snapshot, so there may be none. |
| Accept the confirmers of a member update | Only a node that is linked to a hub gets one. |
| **The response proves its signer's role** | Chosen. It costs two bytes while the epochs are equal, and the callers' own lists of later confirmers are gone. |

The scripted test then showed a second case: a lagging *hub* got no member update, and so took the new hub for a stranger. It now gets one with
a recommended snapshot, and learns from it only that the sender is a confirmer. The three tests are `*_at_a_hub_that_is_newer_than_the_snapshot`.

A node first accepted a signer of its chain's epoch, or of any that proofs led to from there, even if it had verified a later epoch without that
signer. A removed hub's key could then answer it. It now starts from the newest verified epoch only, and remembers the one that a response proves.
A node that knows of no later epoch cannot tell such a response from one that was sent before the removal. The test is
`a_response_is_refused_once_a_later_epoch_without_its_signer_is_proven`.
