# breaker-3: one damaged checkpoint disabled the search for a repeated delivery

- **Found by** a model tester, on real processes. Stock was 400 instead of 200, with no flag.
- **Cause.** The search of [fleets-4](fleets-4.md) discarded the steps that it had found when it met damage in older history.
- **Fix.** It keeps them. A delivery that precedes the damage is still missed until the history is repaired.
- **Test.** `damage_to_older_history_hides_no_delivery_of_the_first_rules`.
- **Cost.** None.
