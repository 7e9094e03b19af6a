# breaker-4: returned writes stay hidden if damage took all of a node's staged ones

- **Found by** a model tester, on real processes. It is the rest of [seed-1000917006112](seed-1000917006112.md), and no regression.
- **Symptom.** Damage took a dependency, and then every write that waited for it. A peer returned those. Their receipts were a 404 until a
  restart, while the status advised entering missing writes again.
- **Cause.** A view has staged writes only while the node's own ends wait, and the start found no such end.
- **Failed attempt.** A node also waited if one of its recorded logs had staged entries. The simulator then found writes that preceded what
  their writer had seen, in the directed test and in three of the first few thousand damage seeds. It was undone.
- **Fix.** The [mirror](../storage/mirror.md) keeps those writes. If it is damaged too, the node shows and follows every staged write of its key, also
  one that arrives later. In the directed test, the report of a wrong order came from the checker, which permitted staged writes only if they had
  waited at the start.
- **Test.** `a_hub_shows_returned_writes_although_damage_took_all_of_its_staged_ones`.
