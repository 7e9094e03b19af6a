# trips2: an amended acceptance moved to the next trip

A model tester found it.

- **How it showed.** An acceptance of 50 was amended to 45, while a tablet that had seen it offered 45. The loss vanished.
- **Cause.** The amendment recorded the acceptance, which the offer then seemed to have missed.
- **Fix.** An amendment records no acceptance.
- **Tests.** `next_trip_does_not_take_an_acceptance_that_was_amended_after_its_writer_saw_it` failed first. `fault_tests/shipments/amended_acceptance_moves_to_next_trip.py`.
