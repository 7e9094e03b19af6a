# T6: the model check of two elections across epochs was narrowed

- **Found by** the project's records (4eff93b). The unrestricted search never finished, so it had never passed.
- **The original** has one founder, two elections, one disk loss and three proposed entries. Each entry is a role change (R) or a
  write (W), which includes the fresh entry of a recovering hub. A disk is lost only while there are three confirmers, so after two R.
- **The three searches of 4eff93b** allow W only as the first entry, only as the second, or only after the loss. They omit the first
  two rows below. 5a3469c7 then restricted the second search to a restore of the founder to its first state, which omits the third.

  | Omitted executions | Now checked by | Size | CPU seconds |
  | --- | --- | ---: | ---: |
  | Two or three W (WWR, WRW, RWW, WWW). They have no loss. | An exhaustive search with any writes and no loss | 2,595,051 states | 38 |
  | RRW, where W precedes the loss or there is no loss | An exhaustive search with a write after the growth | 19,586,036 states | 292 |
  | RWR, then a wipe of any hub with or without a reboot, a restore of hub 1 or 2, or a restore of the founder with history | An exhaustive search with a write during the growth and any loss | 402,793,812 states | 7,989 |

  None has a conflict. The search with W first has 3,370,979 states (29 s), and that with W second 17,948,718 (163 s).
- **The walks** (`model/growth_walks.rs`) run in `cargo test`. They must reach all eight orders of R and W, and each of the 15 losses
  (3 hubs; 2 wipes and 3 backup lengths) after RWR and before an election. With a planned count of 1, which is unsafe, they must
  find the RWR conflict; seed 33 does. They cover the third row in CI, which skips its search.
- **Failed attempts.** The first search of the third row was stopped after 15 minutes; it needs 31 on 8 loaded cores. Walks that ended only
  when no action had an effect did not finish, so a walk now skips visited states and has at most 120 steps.
- **Running the searches.** `cargo test --workspace --test protocol model:: -- --ignored --skip two_elections_and_a_wipe` takes about
  800 CPU seconds. It skips the search with 92 million states, and that of the third row, which needs over 10 GB.
