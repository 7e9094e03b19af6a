# K25: an export counts a move twice or not at all

- **Found by** the project's records.
- **Symptom:** `kumo stock --csv` totalled 0 or 80 for 40 insulin.
- **Cause:** each page was of a newer view.
- **Fix:** a command pins one view on the node for a list of several pages. Retrying until the view is unchanged would
  never end on a busy hub.
- **Test:** `a_list_counts_goods_that_move_between_its_pages_once`,
  `a_pinned_view_is_unchanged_until_it_is_released_or_evicted`.
- **Cost:** the first page of a long list is read twice, and a killed command's view is kept for 10 minutes. On a node
  of an earlier release, a list fails if the view's lengths change.
