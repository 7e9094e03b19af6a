# One harness for the fault tests

**Problem.** Each model that tested a release wrote its own support module. There were 32, with 7,112 lines and 24 definitions of `wait_until`,
in 41 directories named after the test run. The same method name meant different things: `send_request` raised an error, returned a pair or
returned a triple, and `stop_process` sent SIGTERM or SIGKILL. The 166 cases of the bugs before 0.3.0 were not in the project.

| Option | Result |
| --- | --- |
| Keep each family's node class on shared primitives | Not built. Ten meanings of one name would remain. |
| Rewrite 600 scripts by hand | Not tried. Nobody could review it. |
| **One node class and one API client, and a syntax-tree rewrite of each family's calls** | The harness had 3,660 lines before the earlier cases added theirs. |

## How the rewrite was checked

Every script ran before and after, on the same program. A hook also recorded each run's commands, signals and writing requests.

| Program | Runs in both forms | Equal exit codes |
| --- | --- | --- |
| 0.4.0, with and without `--control` | 1,266 | 1,265. The other is an unlisted random run whose old form failed to mount a tmpfs. |
| 0.3.0, on which most fixed cases show their bug | 336 | 334. All 264 that showed their bug still do. One random record differed, and one old form lacked a variable. |

Releases 0.2.0 and its preview were not built, so the program under test stood in for them.

## What went wrong

- Passing on a correct program proves little. Only the run on 0.3.0 showed that a poll raised KeyError, where the old loop had ignored it.
- The rewrite skipped receivers named `writer`, which it took for streams. One was a node, whose timeout became its value.
- Ignoring HTTP errors in every poll would have weakened the families in which they were fatal. Those polls pass `ignore=CONNECTION_ERRORS`.

## Faults of the old harnesses

- With `KUMO_BINARY_76CF9550` unset, five upgrade scripts tested the present program against itself, and passed. They now fail.
- One helper that should wait for several nodes waited only for the first.
- A copy of a running node began before SIGSTOP had taken effect.

## Deliberate differences

- Five variants of "the row equals its shelf, or is flagged" became the strictest: a conflict counts only if it names that item and lot.
- A single write with `wait="confirmed"` must be confirmed.
- A request's default timeout is 60 s, or 70 s in a `Cluster`, where it was 45 to 120 s. A command's is 150 s, where it was 120 s, 150 s or none.
- The scripts about CSV files and workbooks link their nodes over TCP instead of QUIC.
