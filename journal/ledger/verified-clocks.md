# Verified clocks

**Problem.** [Reconciliation](reconciliation.md) orders a count and a concurrent movement by time, and then clears a flag.
Any node may have any wall clock, and a wrong one must never give a wrong row without a flag. One uploaded byte per
operation costs the truck merge 3.75 s, no row may be added to the view, and an idle device must write nothing.

## Options

Only the first two and the last were run, in the [goods model](../testing/goods-model.md). The others were rejected on paper.

| Option | Result |
| --- | --- |
| Convert each timestamp to the wall clock of whichever hub was sampled | Wrong, unflagged rows within 8 histories that have wrong clocks. Two hubs differ, or one hub is set between two devices' samples. |
| Sample once per boot, without detecting steps | The same, within 19 histories |
| The median of the hubs' wall clocks | One hub has no median, and a majority can follow one wrong time server. |
| Bounds from causality alone: `checkpoint_count` and the confirming checkpoint | Needs no messages, but tight bounds need two entries around a confirmation. An idle device that leaves would have none. |
| Evidence in entries of its own | In the control log, that adds a log per process to every snapshot. In the operations log, it shifts ids and lengths that clients see. |
| **Relate clock ids to each other, and use only differences** | Chosen |

A clock id lasts for one boot without a step. A step could be corrected from the boot clock instead, but a resumed virtual
machine steps its wall clock because its boot clock is the wrong one. The node cannot tell which, so the new id needs its
own sample. Steps of up to 30 s keep the id, since a time server corrects that much drift just before a returning tablet
reaches a hub.

The hubs' samples of each other stay in a local file. Putting them in each device's evidence would take about 180 bytes
with 15 hubs. A wiped leader therefore lacks the relations between past boots, which costs flags.

## Cost

Evidence is 31 bytes plus 2 for its field, once per process start and about once a day of writing. Four days with 8,000
operations make that 0.02 bytes per operation, before compression. A device adds one round trip an hour, and a hub one per
minute and peer. Only a device that wrote before its first contact adds an entry.

## Wrong guesses

- **Three wall clocks are enough for an `occurred_at`.** A date is the only absolute time. The first version accepted it if
  the two writers' clocks and the hub's gave the same order. In 3 of 12,000 histories, all three were wrong in the same
  direction. Two machines must now also agree with each other.
- **Only flagged rows need a replay.** The writer's node compares `occurred_at` with the count's timestamp, so a wrong clock
  gives a wrong row that nothing flags. The leader now replays every row with a dated movement, and a reconcile can set a flag.

## What no design can decide

- A tablet samples a hub, leaves, writes at boot time T, and reboots. In one execution its clocks ran. In the other, both
  stopped for eight hours before the write. Every message and every stored byte is the same.
- All machines are an hour slow, and a clerk dates a movement 30 minutes before a count by a right watch. That equals right
  clocks and a movement 30 minutes after the count.
