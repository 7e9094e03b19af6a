# goods-model-seeds: three violations of the goods model under version 3 (open)

- **Found by** about 100,000 new seeds.
- **Seed 13,002,701:** a handoff is cancelled in error under version 2, and its waybill is reused after the raise. A rejected
  `precheck=false` acceptance leaves the source too high and unflagged. By reading, `insert_offer` sets no
  `last_cancelled_quantity` for a converted cancellation.
- **Seed 14,053,636:** after a removal, a flag depends on the order of corrections.
- **Seed 14,060,020:** with a retry after a restore and a removal, a delivered handoff stays listed.
- **No fix was tried** before version 3 was frozen. **Test:** `known_issue_three_seeds_have_a_violation`.
