# T9: six small relaxations

**Found by** the project's records. None of the stricter checks showed a bug.

| Relaxation | Now |
| --- | --- |
| A dead hub's link may take 32 s to close. | Outside a transfer, 20 s again, in a new test. In a transfer, 20 s cannot hold: a transfer is promised to survive an outage of 30 s, which looks like a dead hub until it ends. The link must be reported as silent within 4 s, and is then no route to a majority. |
| `stopping` is accepted in a kill. | Restored. Only the new fault kind `shutdown` excuses it, which the built-in schedule never injects. A file of faults must use that kind for SIGTERM. |
| A disk loss clears what an unanswered write had seen. | Restored for a write that is not retried. After a retry, either attempt may have made the entry, so it must follow what the node had shown before both. |
| The admin always sends `readmit=true`. | Only a request that names a member whose removal was requested has it. |
| A hub that does not know its role counts as none. | It counts if any linked node knows its role. Otherwise no node can tell it from a device. |
| A simulated node may link to one that it does not know. | Only if it knows no possible upstream node, running or not. Without that, a wiped and demoted founder never links, although a real one dials its configured addresses. |

**Retries.** The simulator now notes the logs of each interrupted process. An entry in one of those must follow all that its own
attempt had seen. An attempt that crashed during its append may have a log that its process never showed, so the own logs that each
later process recovers are noted too. The lower bound of both views remains only for an entry in none of those logs.

**Unknown roles.** With the first rule, seeds 7003098 and 7004473 fail on the product of 3d3d45c, and both pass with today's. No node
that their writer is linked to has the checkpoint that promoted the linked hub, so no status could name it.
