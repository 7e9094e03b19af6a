# K27: a read of truncated history gets 503 long after the damage

- **Found by** the project's records (`kumo check` seed 83704). It passes with the fix; the cause is from reading, and the
  test shows the same 503.
- **Cause.** Only a read finds damage on a device, and that read failed. It marked one checkpoint, so the refetched one could
  not be authenticated by its damaged successor (the logged "cannot use refetched checkpoints"), and earlier damaged ones
  failed later reads.
- **Fix.** The repair first reads outwards to the ends of the damage. A `GET` that meets damage is repeated for up to 10 s
  while the node has a link.
- **Tests.** `damage::a_read_of_damaged_history_waits_for_its_repair` (real processes).
- **Cost.** Such a read takes about 2 s, or 10 s before its 503 if no linked peer has the data.
