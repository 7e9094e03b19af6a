# stress5: A batch of 1,000 decisions blocked a hub for 108 s before its refusal

A model tester found it on 2dee6307.

- **How it showed.** The 413 came after 733 MiB of work on the core thread.
- **Cause.** Each decision embeds its target, and the size was checked after the last.
- **Fix.** Preparation stops once its output exceeds twice an entry's size.
- **Tests.** `decision_batch_blocks_hub.py`.
- **Cost and limits.** Open: each amendment still embeds its whole waybill, so amending every line of a long one in one batch is a
  413.
- **Expected failure.** `fault_tests/limits/amendment_of_every_line_is_too_large.py` shows what remains.
