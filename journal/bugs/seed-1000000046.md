# A write waits for a lost request of the key reload (fixed)

The fixed seed 1000000046 failed with `Availability`. A clone's write with a client's key waited 12.7 s for the reload of its keys,
whose request had got no answer and was repeated only after 15 s. A fork removed the key meanwhile, so the write was `not_writer`.

The first write that waits now has the request repeated 2 s after it was sent, and the seed's write is saved after 0.3 s.
The checker is unchanged. It judges the role when a write arrives, so it would still report a removal during a legitimate wait.
