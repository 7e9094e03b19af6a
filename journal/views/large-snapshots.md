# Catching up with a large view

Two model testers reported that with 3 to 4 million entries of handoffs, a new device had not converged after 200 s, and
another had not pruned. The machine's load average was over 100. We found no defect, and changed nothing.

One run of a release build had two hubs, 1 million closed handoffs and 80,000 values of 5 KiB: 2.08 million entries, and a
view of 577 MiB. The load average was 100 to 195 on 32 cores, and the run did not reach 4 million entries in the time available.

| Step | Result |
| --- | --- |
| A new device joins a hub | It converged after about 7 minutes, with 53 s of CPU time and a peak of 187 MiB. We reset the niceness of all threads partway through. |
| It prunes | 315 s later |
| Another joins only that device, and is killed during the download | It converged in 32 s through a snapshot of 213 MiB, with a peak of 194 MiB. |

- The history of closed handoffs is smaller than their snapshot: 17 against 47 bytes per entry. A hub therefore sends
  history, and the device replays it, at about 25 µs per entry and niceness 10.
- A device builds its copy of a snapshot 300 to 600 s after the capture (`device_delay`), and prunes only then.
- Builds run at niceness 19. Under that load, one of 2.5 million rows took 14 to 76 s. No timeout ends a build.
- By reading, a download asks for 4,096 chunks at a time, its timeout counts from the last chunk, and stored chunks are reused.

Two costs showed. A hub keeps up to eight replaced snapshots for 30 minutes, and with random waybill names they share few
chunks: 697 MiB for a snapshot of 73 MiB. The hub that took the large values peaked at 1,045 MiB while its view lacked CPU time.
We did not trace that peak, or test row streams on a slow link at this size.
