# consensus-12: A device did not dial hubs that had been down for long

- **Found by:** A model tester.
- **Symptom:** It found the majority after about 0.8 times the length of the outage.
- **Cause:** The address with the fewest attempts was always dialed first.
- **Fix:** From three attempts on, the least recently tried address is first.
- **Test:** kumo-sync `topology`: `a_hub_that_was_down_for_long_is_dialed_as_often_as_the_others`.
- **Cost:** None.
