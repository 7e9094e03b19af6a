# T6: the model check of two elections across epochs was narrowed (partly open)

- **Found by** the project's records (4eff93b). The unrestricted search never finished, so it had never passed.
- **Change.** Of three entries, two are role changes that a restore needs. The third comes before, between or after them, so
  the executions with a restore divide into three searches:

  | The write is | Restores | States | CPU seconds |
  | --- | --- | ---: | ---: |
  | Before the growth | Any | 3,370,979 | 29 |
  | After it (new; only a write after the restore was covered) | Any | 19,586,036 | 292 |
  | During it | Only the founder, to its first state | 17,948,718 | 163 |

  None has a conflict.
- **Failed attempt.** The last search with any restore was stopped after 15 minutes, 1,157 CPU seconds and 2.9 GB, with no result.
  That part remains unchecked.
- **Running them.** `cargo test --workspace --test protocol model:: -- --ignored --skip two_elections_and_a_wipe` takes about
  760 CPU seconds. The skipped search has 92 million states.
