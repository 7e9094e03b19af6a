# consensus-2: A hub that was removed while it was down cut its camps off

- **Found by:** A model tester.
- **Symptom:** Its tablets stayed with it, and their writes stayed tentative.
- **Cause:** It counted mesh links to hubs that no longer knew it, and announced a majority.
- **Fix:** Only a link whose ends know each other as members counts. A relay also leaves a hub that announces a majority
  and has no quorum for 30 s.
- **Test:** kumo-sync `topology`: `camps_leave_a_hub_that_has_not_learned_of_its_removal`.
- **Cost:** While all hubs are linked and have no quorum, each relay changes its hub after 30 s, and later every 4
  minutes.
