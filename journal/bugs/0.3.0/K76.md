# K76, D28: A view can trail its node by more than 1 s

- **Found by:** A model, in the project's records of release 0.3.0.
- **How it showed:** Recorders saw lags of 3.0 s, and of 16.4 s on an overloaded machine. Those runs were not repeated.
- **Traced by reading:** The scheduler's wait starts when the worker takes a target, so it adds to the round in progress. It is at most 750 ms or twice the work. With a round of length R, R + 750 ms is within 1 s or 4 R, so the scheduler alone keeps the promise. The rest is time without a CPU, and the fsync that a view waits for before it is shown.
- **No fix:** A node cannot publish a view while its thread does not run, or show entries before they are durable (P2). Refusing reads meanwhile would break P5. A client that needs a prefix passes `min_confirmed_length`.
- **Not built:** A field with the lag in each read, which is a feature.
- **Test:** `known_issue_a_view_whose_thread_gets_no_cpu_trails_its_node`.
