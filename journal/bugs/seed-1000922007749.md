# Seed 1000922007749: a readmitted writer got `not_writer`

- **Found by** the simulator.
- **Cause.** The write was evaluated on a view between the removal and the readmission, although the stored chain had both.
- **Fix.** That is `catching_up`. The checker accepts it only if the key lacked the role between the shown view and the stored chain, and now
  refuses `not_writer` whenever the stored chain has the role.
- **Test.** `a_readmitted_writer_whose_view_lags_answers_catching_up`, which fails without the fix.
