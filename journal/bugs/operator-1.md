# operator-1: `recover follow` voted, and deleted the votes

- **Found by:** A model tester.
- **Symptom:** Two issues of the same units were confirmed at one position after a repeated `recover follow` on a hub.
- **Cause:** The download was a whole node with the hub's key and its own boot marker.
- **Fix:** Both nodes of the command are observers, which neither vote nor sign snapshots. The download
  has no marker.
- **Test:** `a_download_gives_no_vote` and `a_repeated_follow_leaves_the_hub_current`.
- **Cost:** A hub whose data is replaced always starts as `recovering`.
