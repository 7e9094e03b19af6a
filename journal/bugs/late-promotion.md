# late-promotion: a promotion is confirmed after its candidate has fallen behind

- **Found by** a model's review of the causes; reproduced in the simulator.
- **Cause.** History was checked only before the entry was saved, and the admin's node may upload that days later.
- **Fix.** A candidate records its answer. As a hub, it then sends no vote, proposes nothing and shows `recovering` until it
  has all history. Making it `Lost` instead would have needed an operator whenever two of three hubs are new.
- **Tests.** `hub_changes::a_hub_whose_promotion_is_confirmed_late_votes_only_with_all_history` (simulator).
- **Cost.** Confirmation waits for that download if the new hubs are needed for a majority.
