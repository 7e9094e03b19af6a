# rollout7: Days of cover were too high in a site's first month

A model tester found it on 2dee6307.

- **How it showed.** 20 bags at 20 a day lasted 7 days.
- **Cause.** The rate was divided by all 30 days of the period.
- **Fix.** For an item without opening stock, the rate starts at its first change in the period.
- **Tests.** `report_lines.rs`: `days_of_cover_omit_the_days_before_an_item_was_in_stock`, which failed first. Two tests in `crew_jobs.rs`
  asserted the old figure.
