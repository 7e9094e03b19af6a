# sweep4: a damaged device of an upgraded database refuses a new key (open)

The simulator found it, with seed 1000940008975 and `--custom-application --aged`.

- **How it shows.** An offline device with two damaged history files refuses a custom write under a new client's key as `retry_undecidable`. Nothing is saved or counted wrongly.
- **Cause.** Keys of a release before 0.3.0 count for three periods, and a node records which logs it has written only until then. Damage took the chain back into
  the third period, so the device had two own logs without a record. By the code, the other damage keeps it from scanning them.
- **Option, judged by reading.** A log with a birth count could count as one of 0.3.0 or later. A random nonce of an earlier release can state one by chance,
  and its retry would then count twice, so that was not built.
- **Test.** None. The seed shows it on 6626a24b. It was an expected failure until the next changes moved its timing, and no scripted case was written.
