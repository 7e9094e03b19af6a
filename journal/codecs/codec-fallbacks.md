# Leaving a codec when the CPU is the limit

## Problem

A link under 1 MiB/s got the adaptive codecs, whatever the device's CPU. With a quarter of a core and 6 Mbit/s, that made a merge four to five
times slower than in 0.1.0.

Every device ran in a cgroup with 5 ms of CPU per 20 ms, on an idle 8-core guest, with `--packets` and 240,000 rich operations. Each figure is one
verified run. A coded operation then costs about 25 µs of CPU, against 10 to 12 µs in the codec's own benchmark. Huge pages for the model's tables
gained 13 to 22% in that benchmark, and were not adopted.

## The upload

16 devices, 8 of them on the truck. Seconds until every peer has merged:

| Variant | 6 Mbit/s, 60 ms | Field link |
| --- | --- | --- |
| 0.1.0 | 6.1 | Not run; its bytes need 55 |
| Always coded | 29.4 | 32.6 |
| Plain batches between the coded ones, doubling while the link waits | 15.6 | 34.3 |
| **Plain batches for a time, once the link has waited for 1 s and two round trips** | 8.9 | 37.9 |

**Wrong guess:** that mixing both formats would beat either alone. Plain batches need the same CPU, the share took 5 s to grow, and a plain batch
cannot follow an unsigned part, so coded ones had to end at whole runs.

A link that the encoder never fills has no measured rate, so the first plain batches are also the measurement. The wait before them is about what they
cost if they turn out to be wrong, as they do on the field link. A shorter one would misfire when a truck's devices verify each other's entries at the heal.

**"Never slower than packs" is missed by 2.8 s** here. The first coded batches take 2.4 s of that, because a running one is not abandoned.

## The fan-out

The same cluster, with the truck at a hub:

| Variant | Seconds |
| --- | --- |
| 0.1.0 | 5.7 |
| Always coded while the downlinks lag | 23.3 |
| **The relay asks for packs** | 6.9 |

The hub cannot decide this: it has sent the whole stream before any report could arrive. The relay knows a fact that needs no rate: more bytes have
arrived, while it was decoding, than its restored packs have. It then discards its queue.

## Rows

The supplier already sent the last chunks plain while the window was full. But the window's 1 MiB was still to be decoded at the end, which left the link
idle for 11 s. The receiver now requests those chunks plain, from the other end.

At full size on field links, with 1% loss:

| Build | Seconds | Download, MB | Largest RSS, MiB |
| --- | --- | --- | --- |
| Mixed upload, no such request | 79.5 | 12.9 | 268 |
| Final upload rule, with the request | 69.3 | 14.9 | 260 |

With whole cores that merge takes about 42 s, and 0.1.0 about 100. The relay has 80 MiB more than the truck's other devices; the two models explain half of that.
