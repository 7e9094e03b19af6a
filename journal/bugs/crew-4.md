# crew-4: with its clock behind, an offline device reached a hub "now"

- **Found by** a model tester.
- **Symptom:** `kumo_hub_contact_age_seconds` stayed 0 until the clock had caught up.
- **Cause:** the age was a difference of wall-clock times, clamped to 0.
- **Fix:** the running time without contact is a lower bound of the age.
- **Test:** `the_age_of_the_last_hub_contact_grows_while_the_wall_clock_is_behind`.
- **Cost:** none. With a clock that is behind, the time before the start is unknown, and is not counted.
