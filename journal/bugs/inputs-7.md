# inputs-7: a group with 1,010 trips of one waybill cannot be corrected

A model tester found it on real processes.

- **Cause.** Its correction opened every offer before the first acceptance, and a name has only 1,000 aliases.
- **Fix.** Acceptances and cancellations that identify their offer are corrected first, so it never opens.
- **Limit.** Conflicts that were written under rules version 1 or 2 keep the earlier order.
- **Test.** `group_with_more_trips_of_one_waybill_than_aliases_is_corrected`.
