# Baseline

`4afa4afd20b135a64b96899f1d3f69a7c030a0d5`, tagged `baseline`, is the first commit at which all of this
held. Later versions are measured against it.

- `kumo demo` shows one winner of the last pallet, the same conflict on all 12 peers, and a guaranteed
  offline issue of a reserved pallet.
- `kumo bench merge` merges 30 x 8,000 operations, verified, with 15 confirmers and 120 devices, and with
  all 1,215 processes.
- `cargo test -p kumo-cli --test cluster` kills the leader in mid-merge and still verifies.

## First figures

One run each, `lan`, on a 32-core AMD EPYC virtual machine that was compiling other work at a load
average of 40 to 150. Times and latencies are therefore upper bounds; bytes and memory are not affected.
The runs were made with builds from the 20 minutes before the baseline, which had no snapshots yet, so
the view and the missed work of the large run are scaled down.

| | `--devices 120 --backlog-concurrency 2` | `--items 200 --missed-operations 117000` |
| --- | --- | --- |
| Processes | 135 | 1,215 |
| View rows; missed operations | 919,803; 720,000 | 105,927; 117,000 |
| `merge_seconds` | 8.5 | 45.1 |
| `cpu_seconds_per_peer` | 0.70 | 0.43 |
| `wire_bytes_per_operation` | 11.1 | 8.5 |
| Applies per entry | 1.01 | 1.00 |
| Heads per backlog entry | 3.41 | 0.86 |
| Truck upload, MB | 7.3 | 4.3 |
| Peak RSS, MiB: fleet device; any device | 131; 204 | 67; 145 |
| Write; read p99, ms | 38; 16 | 3,752; 99 |

## What the first runs showed

- The system ran and verified at the first attempt, at 80 processes.
- The first run at 1,215 processes failed: with 1,170 devices starting at once, the launcher exceeded its
  20,000 file descriptors. The setup now starts 120 at a time and peaks near 6,800, and the emulator stops
  accepting at a limit.
- The truck uploaded 18 to 30 bytes per operation, against 8 to 11 for the same entries once confirmed.
- With 135 processes, the hubs' views finished 4 to 5 s after the first device's. The benchmark first timed
  checkpoints through a hub's view, and so reported that lag as a confirmation pause of 6.5 s.
- Writing the backlog with two requests per sync group took 190 s. All devices now write at once, which
  took 45 to 85 s, but gives fewer heads per entry than a crew that writes once a minute would.
