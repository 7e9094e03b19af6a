# scale-2: a node guaranteed reserved stock twice after `follow --merge-later`

- **Found by:** A model tester, on real processes.
- **Symptom:** Two issues of one reservation were `guaranteed`, and the merge rejected one.
- **Cause:** The node restarted without its unmerged writes, as in [manual-5](manual-5.md).
- **Fix:** It refuses writes until the merge, also if the bundle is moved ([disasters-4](disasters-4.md)).
- **Test:** `a_moved_hub_keeps_the_shared_history_and_writes_only_after_its_earlier_writes`.
- **Cost:** See manual-5.
