# Credit, direct copies, and what counts as an outage

## Problem

[Release 0.4.0 collapses](collapse-0.4.0.md) when every camp returns: the leader relays every backlog, its uplink saturates, the quorum lapses, and that
switches admission off. [The architecture](../../docs/architecture.md#overload) describes what replaced it.

## Credit

| Option | Result |
| --- | --- |
| The prototype: a share per hub, which applies while the hub believes in a quorum, and a grace period that extends that belief by 30 s | Not kept. The hub then tells its camps of a quorum that it lacks, and two simulator seeds failed on the cause that their status named. |
| **Credit always applies, and an anchor returns it like a checkpoint** | Chosen. Admission no longer knows about quorums. Whether there is an outage is decided in one place, where anchors are written, and the status stays true. |
| Equal shares | Built first. With 90 camps and 4 million operations, the last 0.8 million took 7 s of 42, with 33,000 unconfirmed: one hub was left, at one share per round of confirmation. |
| **Half the window in proportion to the announced backlogs**, within a quarter and the whole of an equal share | Chosen. The upper limit keeps the bound independent of late or false reports. |
| Shares that the leader grants | Not built. It adds a round trip, and an election would have to collect the grants. |

Staged entries use no credit. Their dependency may be the next batch in the queue, so charging them could deadlock, and quotas bound them already.

A backlog must wait on its device, but an upload that waits for each batch's credit would idle a satellite link, and the largest camp's upload is part of the limit.
The hub therefore buffers up to 4 MiB of a link, compressed, and only then pauses it. The pause is a state, not a byte count, so the two ends cannot
disagree for ever. Requesting part of each log instead would also have worked with release 0.4.0, but breaks the causal order that the codec relies on.
A sender of that release ignores the pause, and is refused at 64 MiB.

**Wrong guess:** that the fleet's backlog in entries shows every overload. A simulated hub with 15,000 waiting entries of 1 KiB took a pause of the majority for
an outage after 2 s, and admitted all of them. Batches that wait for credit now count as load too.

## Direct copies

Release 0.4.0 relayed by default, because a hub cannot know its uplink before it has filled it, and 14 copies on a satellite link take minutes.

| Option | Result |
| --- | --- |
| The prototype: direct unless every round trip is long | Not kept. A slow uplink with a short round trip gets 14 copies. |
| Relay until the uplink has proved fast | Not built. At the worst moment the leader would forward 14 shares to 14 hubs: 78 MB, or 6 s of its uplink (computed). |
| **Send the first backlog to the leader alone, without asking it to forward, and measure that** | Chosen. The copy is needed in any case. The others follow as soon as that link drains. |

The measure is the sum over all served links, and counts as slow only while none of them is idle, so paused receivers prove nothing.
On a saturated test machine a starved leader still made two followers relay for up to 3 s. The next batch that drains quickly ends that.
A slow uplink whose batches are each small enough to drain still fills every link's first window once: 224 KiB with 15 hubs.

A mesh link had a smallest window of 512 KiB, so 14 of them queued 587 ms ahead of a heartbeat. It is now 16 KiB, and grows with the measured rate.

## Second copies, and threads

Counting each hub's messages by type showed two more loads on the votes' path.

- Each follower asked the leader for about one pack in two seconds, because some hub's copy was over 200 ms late. A pack has up to 700 kB.
  A follower now skips its first request for a large one, since the entries are on their way, and the leader's offer repairs a real gap.
- In a merge's first seconds, each hub encoded streams for its camps on the four threads that also pack checkpoints. They now have a pool of their own.

## The question for separate machines

On one machine that other builds also used, a hub's threads waited four times as long for a core as they ran. That cannot show whether 15 hubs with 4 cores each keep
their quorum under 150 real uplinks, or what then limits the merge. It takes the full size: 15 machines for the hubs, 150 for the camps, and one for the benchmark.
A camp needs a machine of its own, because only a whole machine's link can be shaped.

The first run there showed the core thread as the limit, and idle downlinks. Both have changed since, and so has the reconciler. The second question is what limits the
merge now, and what a pause of the majority and the loss of the leader with six other hubs add at the peak. It needs the same machines, for two runs.

The third question is what limits the hubs' 250,000 entries per second: the window, one thread, or the sum of their work. With 15 hubs on 32 cores, each view thread waited
for a core three times as long as it ran. The answer needs the 15 hubs' machines, but no camp's link: 300 devices share five machines.
**That setup was wrong.** Camps on one machine reach each other, so they exchanged their backlogs during the outage, and filled its disk in the second run. In the first,
unshaped downlinks made the hubs send 19 GB. It showed only that a hub's four cores are nearly all busy, and that its network thread then waits for one three times as long as it runs.

The fourth question is whether steps, with the smallest backlogs first, overlap the download with the confirmation, and what then limits the merge.
On 32 cores, five hubs have idle cores and 25 camps a quarter of the rows, so it needs the full size again.

That run found the hubs' cores saturated. The fifth question is what the resulting changes to intake, priorities, the index and the spacing of steps gain, at the same size.
