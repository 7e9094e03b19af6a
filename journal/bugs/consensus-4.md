# consensus-4: a delayed removal removes the replacement

- **Found by** a model tester, on real processes. The replacement's saved write became `writer_revoked`.
- **Cause.** A removal has only a name.
- **Fix.** The entry restates the member and then removes it. Every release rejects that if another key has the name, so it needs no
  rules version. A request is also refused as `superseded` if the name gets another key while the node catches up.
- **Test.** `stale_changes::a_removal_keeps_a_replacement_that_its_admin_had_not_seen` (simulator).
- **Cost.** About 40 bytes per removal. The history of a node of an earlier release lists the `member.put`; later ones omit it. A
  removal that an earlier release saved is protected only by rules 3.
