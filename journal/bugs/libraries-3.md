# libraries-3: a slow, steady reader was disconnected

- **Found by:** A model tester.
- **Symptom:** A response ended after 4 MB at 256 kbit/s.
- **Cause:** The idle timeout measured writability, which Linux reports only once a third of the send buffer is free.
- **Fix:** API sockets queue at most 32 KiB of unsent bytes (`TCP_NOTSENT_LOWAT`).
- **Test:** `the_kernel_queues_few_bytes_for_a_client_that_does_not_read`.
- **Cost:** More wake-ups for a large response; not measured.
