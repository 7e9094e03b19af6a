# T1: no random run had the default plan

- **Found by** the project's records.
- **Cause.** Every run that grew from one founder stated its exact hub count, because the default failed ([K1](k1.md)).
- **Fix.** `kumo-sim --no-plan` grows each database with the new default. Runs from one founder also enforce their plan. The
  ignored model check still shows a conflict for growth past a plan, which the product now refuses: it is the evidence that
  the refusal is needed.
- **Tests.** `seeds::fixed_seeds_without_a_planned_hub_count_keep_every_promise`. 500 more seeds passed once.
- **Cost.** 25 more seeds per test run.
