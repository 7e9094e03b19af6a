# K79: A read sees part of a long request (D37)

- **Found by:** A model, by reading the records of release 0.3.0.
- **State:** Fixed for a node that holds the whole request. Open while a request of more than 64 KiB is being replicated.
- **Cause:** A merge's part also ended with a signed run, once it had twice its size. Replication and checkpoints end with runs too.
- **Fix:** A part ends only between requests.
- **Cost:** During a merge, a write on a node with a slow clock can wait for two whole requests, instead of four times 16,384 entries. Consecutive requests of one log within one second count as one.
- **Failed attempt for replication:** The writer signed a request as one run, up to the format's limit of 1 MiB. The simulator uploaded 10,000 lines at 8,000 bytes/s:

  | Run | Steady link | Link that is down for 10 s of every 30 s |
  | --- | --- | --- |
  | 64 KiB | 5 steps, 58 s | 5 steps, 76 s |
  | 1 MiB | 2 steps, 75 s | Nothing confirmed in 900 s |

  An interrupted run starts again, so the write and all later ones of its device never arrived. The 59 existing tests of links and uploads did not show that.
- **Not tried:** A mark on each entry that its request continues, with hubs staging such entries. That changes the entry format, and the uploaded lines of a wiped device would wait for ever.
- **Tests:** `a_read_during_a_merge_sees_no_part_of_a_long_request`, `known_issue_a_hub_confirms_a_part_of_a_long_request_from_a_slow_link`
