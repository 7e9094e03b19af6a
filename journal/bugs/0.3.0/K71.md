# K71: Three or more copies of a device displaced each other's uplink

- **Found by:** A model, in the project's records of release 0.3.0.
- **Already fixed:** The record predates 4934c033, since which the random delay doubles with each short turn, up to 24 s. The copies have one key and one configuration, so only chance can order them. The status of each names the clone.
- **Tests:** `copies_that_dial_at_the_same_time_each_get_the_uplink` and `each_of_six_copies_of_a_device_keeps_the_uplink_for_several_seconds`.
