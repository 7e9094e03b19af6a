# Steps of rows

At [full size](where-the-time-goes-0.5.0.md), the hubs confirmed for 44 s and the camps then downloaded for 32 s more. A lagging camp got whole certified
snapshots, coded against a base. That cost a hub 49 CPU s of encoding, a camp 10.6 MB for 8 MB of rows, and each device a rewrite of its view.
[The format](../../docs/formats/steps.md) describes what replaced them.

## Choices

| Option | Result |
| --- | --- |
| Incremental snapshots | Rejected without a prototype. Any 65,536 operations touch every chunk, so the cost stays that of the view. Each step would also wait for a majority. |
| A hub's captures of its view as bases | Rejected. Each pins memory, and none survives a restart. |
| Steps from exact positions | Rejected. A device that has followed by checkpoints is between two boundaries, and the hub does not know which of the sent ones have a certificate. |
| Stored differences, merged for each step, with a range of start positions | Chosen. One hub signs a step, the view digest checks it, and the next certified snapshot audits it. |

A start range costs bytes, since the rows that change within it have no known old value. In one run, a camp's first step took 1.26 MB instead of 0.73 MB.

## Size

These figures are of the first codec. [A faster one](../codecs/step-codec.md) has replaced it.

`cargo run --profile fast -p kumo-microbench --example step_sizes` reads a hub's differences. These are from a return of 150 camps with 9.6 million operations:
76 MB in 40 files. The totals include about 2.3 MB of initial stock.

| Differences in a step | All steps, MB |
| --- | --- |
| 1 | 14.2 |
| 2 | 12.5 |
| 2, keeping the model between steps (not built) | 11.75 |
| 4 | 11.1 |
| All | 7.05 |

The merge alone takes 8.85 MB in steps of four differences:

| Part | MB |
| --- | --- |
| Stock: keys, layouts, quantities, reports, count times, details | 0.82, 0.49, 1.63, 0.27, 0.52, 0.29 |
| Tasks: random keys, values | 1.98, 0.45 |
| Keys of table `R` | 0.95 |
| Table `h` | 0.33 |
| Conflicts and table `T` | about 0.8 |

Encoding those 2.4 million rows takes about 13 CPU s on shared cores, mostly in the mixer. Merging the differences takes about 1 s. A relay's decoding
costs about as much as the encoding, so a tablet at a fifth of a core decodes more slowly than a 250 kB/s link delivers. It then gets longer steps.

## Time

One run of `kumo bench return` with 3 hubs, 12 camps of 2 devices, 3 million operations and `field` links, in the `fast` profile on shared cores:

| | |
| --- | --- |
| The hubs have merged | 27.4 s |
| The devices have merged, median / last | 29.8 / 31.3 s |
| A camp's download, median / largest | 5.4 / 6.7 MB |
| A device's peak RSS, median / largest | 142 / 276 MiB |

The busiest hub encoded 12 steps for its camps. Its last ones took 130 to 440 kB each.

At full size, the hubs merged after 73.0 s, half of the devices after 77.5 s and the last after 87.4 s. The hubs' four cores were saturated. A camp downloaded
14.7 MB, in steps of about 4 s that kept its link busy, and a device's peak RSS was 98 MiB at the median and 188 at most. A hub's camps shared almost every step.
Early steps now start up to 8 s apart, to save the hub's processor and repeated rows. That change is not measured.

`kumo bench merge --confirmers 3 --truck-devices 4 --backlog 60000 --links field`, one verified run each:

| Missed operations | Merged; the upload's floor, s | Download, MB | A truck device's CPU; its view's, s | Its disk writes, MB |
| --- | --- | --- | --- | --- |
| 2 million | 27.7; 25.4 | 1.89 | 8.7; 6.2 | 36 |
| 6 million | 26.2; 23.4 | 3.32 | 6.5; 3.6 | 54 |

The truck's devices merged 0.3 s after the last confirmation. Their CPU time is above the 4.5 s of release 0.4.0, which was measured with 9.36 million missed operations
on an idle machine. The probable cause is that a truck which has caught up early repeats its unconfirmed entries after later checkpoints.

## What went wrong

- A modeled step was estimated at 0.4 of its difference's size. It is about 0.14, and the planner now assumes 0.2.
- That share was five times too low for photos, so a camp got a step with its own values instead of the smaller entries. Values of 1 KiB or more now count in full.
- The view's layers omit a row that changes and gets its old value back. A device that starts in between needs it, so the recorder lists such keys.
- A view that lagged for a moment counted as overloaded, and its device lost history for no gain. The lag must now last 1 s.
- A peer's subscription follows its status by a round trip. In that time the hub recommended a whole snapshot to every returning camp.
- A relay forwarded a step to a device whose last checkpoints had no certificate yet. The step waited 10 s for its start, and a snapshot replaced it.
- After a crash between the view's and the chain's part of an installation, the restarted view saw a store ahead of its chain and discarded it.
- A device built its snapshot 10 to 20 s after a step, from a manifest and a capture in memory. After a restart offline it never built one.
- A step left the disk reserve free while it arrived, but its installation in the view store did not check that.

The simulator's scenarios found the early recommendation and the discarded view.

## Left

- A camp that goes offline between two certified snapshots has none that matches its history. None of three designs is built:
  - The device keeps its earlier snapshot, its steps and the checkpoints between them. A fast-forward hides those checkpoints today, and a subscription, a bundle and the view's rebuild would each have to read across the gaps.
  - Steps end only where all hubs build a snapshot, and a device installs one only with its certificate. That adds a build per step to the hubs' busiest time, and each step waits for a majority.
  - A device supplies its own view under the step's signed digest. That digest does not resist forgery, so a stolen device could give a wiped one any rows.
- A new device still downloads whole chunks, and a restart discards a partial one.
- A step stays within one epoch, so a change of hubs costs every absent device a snapshot.
- An overloaded view gets steps only while at least one snapshot interval is unsent or announced. It replays the checkpoints that it stores when a merge ends.
