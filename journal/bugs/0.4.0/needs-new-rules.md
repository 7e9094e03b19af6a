# Three bugs that need new rules or formats

A model built a prototype for each. The patches of those that are still open are in `experiments/`.

## The later lines of a superseded write count

After an undetected restore, a `;supersede` write can merge before its original. The view marks only the original's first sequence number, and a line with
`Request::Issued` does not name its write's first line. A write of three receipts of 10, superseded by one of 45, gives 65.

| Option | Result |
| --- | --- |
| Write the later lines as late uses, which have an index | The fault test passes under rules 6. A coded stream grows by 3.2 bytes per line for writes of 3 lines, and by 4.4 for 2,000; the whole upload has 6.4. Packs grow by 0.01. By reading, each such block of numbers never expires. Not adopted: every write of several lines would pay. |
| Let the superseding write mark each number | Not built. An issued key does not state its number of lines, and each mark takes an entry. |
| Reverse the later lines automatically | Not built. It covers only movements, and the conflict would still have only the first line. |

**The rule, which rules 7 have** as request version 3: the superseding write marks the original's whole range of numbers, and any line in that range is `retry_undecidable`.
For that, an issued key states its number of lines, and the superseding entry repeats it. Other writes pay nothing.
The key has 18 spare bits for that count. The entry has 43 for the count and the first number together, so their split is variable. If both do not fit, which takes over
2^20 earlier numbers in one process, a later process refuses the superseding write as `retry_undecidable`.

## A long request is confirmed in part

A request is signed in runs of 64 KiB, and no byte says that another run follows. Dependencies cannot say it either, since they point backwards.

The [prototype](../../../experiments/staged-requests) guessed: it kept a log staged while its last stored run had over 63 KiB. The test's 10,000 lines then had no
line confirmed after 600 s, and two other of 22 simulator tests of uploads failed, one with a backlog that was never confirmed. Those stalls were not traced.
A guess is also wrong for a request whose last run happens to be full. Waiting only at the leader was not built: other nodes would show the part, and their writes would depend on it.

**What it needs:**

1. A signed mark on each run whose request continues. A node of release 0.4.0 cannot verify that, so it needs a new protocol version of the chain.
2. Marked runs stay staged until the last one is stored, and admission reserves room for the whole request, up to 16 MiB.
3. A checkpoint ends only between requests.
4. An end for the staged runs of a writer that has lost its disk. Today, its retry completes a partial write.

## Reused trip names give a false transit

| Seed of the goods model | Result of the [prototype](../../../experiments/outdated-dispatch-flag) |
| --- | --- |
| 3,033,205,476 | Flagged. The model's other tests still pass; no sweep of seeds was run. |
| 3,040,109,233 | Unchanged, and not traced. `known_issue_three_trips_with_one_name_leave_a_false_transit` now pins it. |

**The rule that it needs:** `check_missed_receipts` flags the destination of every outdated dispatch that has a receipt residue and opens its line, also if the view counts no receipt.
Only the merge knows that a dispatch is outdated, so its writer cannot ask for that flag.
