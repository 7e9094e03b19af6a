# Sending only the rows that changed

## Problem

On rich data, 0.1.0 sends the truck 21.8 MB of chunks at 2 Mbit/s, which is 99 of the merge's 104 s. Any 65,536 operations touch
every chunk, so equal chunk hashes save nothing. Manifests must stay as 0.1.0 hubs compute them.

## Which base

Only the last option was built. The others were rejected on paper.

| Option | Cost |
| --- | --- |
| Hubs keep every snapshot of a week | About 250 snapshots on each hub |
| Devices and hubs keep one per day | A second snapshot on each device. The prototype lost 11% with a base that is a day older. |
| The hub replays its history up to the device's checkpoint | Seconds of CPU before the first byte, for each device |
| Row hashes, as in rsync | A hash is larger than a stock row, and most stock rows change |
| Devices report their snapshot, and hubs keep the reported ones | About 40 bytes per device and snapshot, and one snapshot per group that left. Bounded at 64 and 4 GiB. |

## The stream

The codec alone, on rich rows at full size, where the chunks have 21.3 MB:

| Variant | MB |
| --- | --- |
| One model, no base | 8.69 |
| One model, with a base | 7.75 |
| With a base, and a new model every 8 chunks | 8.12 |
| With a base, and a new model for each chunk | 9.03 |

So a stream has one model, and cannot be cached for devices with other bases or resume points. Pieces are much smaller than chunks,
because a link that is up for 4 s carries only a chunk or two. A hub runs three streams and one encoding job at most.

## Results

Real processes on `field` links, one run each, all verified. The machine's load average was 70 to 350, so only bytes and memory count.
The runs have 7 to 38 devices, which gives smaller views than the full size.

| Data, missed operations, age | Chunks, MB | Row stream, MB | All bytes down, MB |
| --- | --- | --- | --- |
| Rich, 9.36 million, 4 days | 12.93 | 4.00 | 5.00 |
| Standard, 9.36 million, 4 days | 3.44 | 2.35 | 2.85 |
| Standard, 1.17 million, 4 days, no base | 0.48 | 0.40 | 0.70 |
| Standard, 1.17 million, 21 days | | 0.38 | 0.65 |
| Rich, 2.34 million, 4 days | 2.62 | 1.18 | 1.27 |
| The same, link up 4 s and down 8 s | 2.62 | | 1.41 |
| The same, truck devices on a quarter of a core | | 1.19 | 1.29 |
| Rich, 2.34 million, 21 days | 10.98 | 2.80 | 3.53 |

On a quarter of a core the merge took 11.9 s instead of 9.8, with 82 MiB at most on any device.

The goal of 1.2 times the bytes at 21 days is missed on rich data, at 2.4 times the stream. The generator's rates explain that, though the rows were
not counted. Of 100 operations, 12 create a task or handoff, and 8 remove a random one. At 4 days those are all new, so 4 new rows remain. At 21 days
most are old, so about 10 remain.

## What failed

- A relay built its pending copy of an older snapshot as soon as its peers asked for chunks. Committing that removed the base of its own
  stream. A build at low priority also delayed one download by about 18 s. A device now builds its base first, at normal priority, and nothing during the download.
- A decoded chunk that the node's own build had stored meanwhile was never counted as received, so the download never ended. 300 simulator
  seeds missed it, and 96,000 found it.

## Left

- A hub still compares replay with the whole snapshot's size. A lower threshold for devices with a base would help absences of about a day, but a
  fourth device that gets plain chunks would then download more than its replay. Streams would need a queue first.
- A resumed stream starts with an empty model.
- Each hub learns of a report within seconds, but one that never stored that snapshot sends whole rows.
