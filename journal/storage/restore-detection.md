# Detecting a restore

The boot marker had a hub's votes and the confirmed length, and a disk passed if it was not behind in either. An abandoned directory can be
ahead in both ([copies-1](../bugs/copies-1.md), [renames-1](../bugs/renames-1.md)), and a device that lost only unconfirmed writes is equal
([K15](../bugs/k15.md)). Each report had added one more comparison of inode numbers.

| Option | Result |
| --- | --- |
| Keep the directory's inode number beside the durable marker too | Not built. A rolled-back file system keeps every inode number. |
| A counter of starts | Not built. Two directories that descend from one backup reach equal counts. |
| **A random nonce per process, and the synced WAL position** | Chosen. Equality identifies the directory, and the position orders the states of one process. |

Writing the WAL before the marker would need the disk to name its predecessor, so that every descendant of a state would match its
marker. The marker instead announces the next nonce first. A disk that did not match gets that nonce only in one write with the records of its loss.

Each sync now costs one write to the volatile marker. A durable marker gets the position only with a vote or a checkpoint, since another
fsync on the core thread would delay every write. After a reboot, it can therefore miss a restore that lost only unconfirmed writes.

Three older checks stay, because the nonce cannot replace them. The origin files recognize a copy after a reboot, the growth record
outlasts a reboot, and the marker's own change time recognizes a marker that was restored with its disk.

## Executions that no node can distinguish

| First | Second | Consequence |
| --- | --- | --- |
| Most hubs lose power at time t. | They run on, and are restored from images of time t. | They wait for an admin ([K29](../bugs/k29.md)). A plan or `trust-disk` resumes both ([K9](../bugs/k9.md)), unless a durable marker separates them. |
| A hub is paused. | It votes, and is reverted with its memory. | It votes in both ([K10](../bugs/k10.md)). |
| An offline device reboots at time t. | It issues goods, and is restored from an image of time t. | P5 requires it to write in the first, so it can issue them again, even as `guaranteed`. |
| A restored, offline device had written nothing since its backup. | It had issued the last pallet. | It writes in both, and guarantees nothing until a hub has answered. |
| An offline device must replay a damaged checkpoint that issued 5 units. | That checkpoint issued 7. | It has no view until it reaches a peer ([K28](../bugs/k28.md)). |
| A damaged device lost another writer's receipt of 5 units. | It lost an issue. | It shows its own later writes without that entry ([K18](../bugs/k18.md)). |
