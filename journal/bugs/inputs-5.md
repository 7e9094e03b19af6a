# inputs-5: one page of conflicts has 1.2 GiB

- **Found by** a model tester.
- **Symptom:** 200 rejected batches on a task with a long title took a device to 1,459 MiB in one request.
- **Cause:** the pages of conflicts and groups counted the stored operations, not the titles and previews that they add.
  `search` joined pages with no byte limit.
- **Fix:** both count the JSON of their items. A search that has a match ends with a step that reached the byte limit.
- **Test:** `task_titles_end_a_page_of_conflicts_early`, `a_search_with_a_match_ends_at_the_byte_limit_of_its_list`.
- **Cost:** each item is serialized once more, and pages of large conflicts are shorter.
