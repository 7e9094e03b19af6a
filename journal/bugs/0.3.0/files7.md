# files7: a stocktake dropped the expiry date of an added lot

A model tester found it on 2dee6307.

- **How it showed.** The expired lot could be issued.
- **Cause.** The schema listed `expires_on` and `unit`, and nothing read them.
- **Fix.** The draft adds a `lot.set` for a lot without a date, and warns of another date or unit.
- **Tests.** `dated_counts.rs`: `a_stocktake_saves_a_new_expiry_date_and_warns_of_other_cells`.
- **Cost and limits.** None.
