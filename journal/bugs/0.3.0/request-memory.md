# request-memory: Concurrent drafts and pinned views had no memory limit

Models found it: a tester listed the pinned views as a lead on 2dee6307, and a developer reproduced the drafts on 55247d0b.

- **How it showed.** Twelve drafts of a valid 2 MB file, sent at once with a `read` token, aborted a hub that had the memory for one. A
  tester had also seen 64 pinned views hold 2.9 GiB.
- **Cause.** The budget for bodies counts a file's bytes, and not its parsed rows. Only the number of pinned views was limited.
- **Fix.** Files are drafted one at a time. Pinned views expire, least recently read first, above 128 MiB of rows that the newest does not
  share.
- **Tests.** `concurrent_drafts_abort_node.py`, which failed first, and `pinned_views_expire_once_their_rows_exceed_the_memory_limit`.
- **Cost and limits.** A small draft waits for a large one. The budget omits the entries of a pinned view's unconfirmed tail.
