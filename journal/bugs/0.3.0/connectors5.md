# connectors5: amending a dispatch booked the next trip of its name as lost

A model tester found it on 2dee6307.

- **How it showed.** A loss of 10, and nothing in transit.
- **Cause.** The draft took all transit of the name for the dispatch's remainder.
- **Fix.** It reads the source's card, and pairs the dispatch with the receipt before the name's next dispatch.
- **Tests.** The script `amendment_takes_next_trip_of_reused_name.py`.
- **Interface test.** `amendment_of_a_dispatch_leaves_the_next_trip_of_its_name`.
