# Seed 1000913005172: a damaged hub's view lacks two staged writes (open)

**Found by** the simulator, at 610b9895, a9246189 and 18ce5237: "Liveness: node 1 has a view of Some((92, 90)), not 92".
Three WAL segments of the hub were damaged in turn. Its view lacks two of its own stored writes, which wait for lost
entries. Its status reports the damage.

**Cause.** Not established. The symptom matches the lost record of a log in [seed-1000912001388.md](seed-1000912001388.md).
There was no time to try a fix.

**Test.** `known_issue_a_hub_hides_staged_writes_after_repeated_wal_damage` runs the seed, so it depends on the protocol's timing.
