# holders-1: a preview leader confirms the raise to rules 2 after most hubs are upgraded

- **Found by** a model tester, on real processes.
- **Symptom:** the upgraded hubs showed a confirmed count as rejected until the last hub's upgrade. If that hub was wiped, the count stayed rejected.
- **Cause:** only an upgraded leader skips the raise. The upgraded hubs had deleted their tombstones, showed outcomes without them, and
  chose none once the last preview hub was wiped.
- **Fix:** they [refuse what depends on the rows, and wait for them](../ledger/legacy-rows.md#refusing-instead-of-guessing).
- **Rejected:** a refusal of the checkpoint by followers. A checkpoint that a hub accepted before its upgrade may be confirmed, and
  every later leader must propose it again, so that could stop confirmation permanently. A preview majority needs no upgraded vote either.
- **Tests:** `a_device_reports_its_view_as_unverified_until_the_hubs_choose_and_keeps_its_history`,
  `a_hub_without_the_previews_data_waits_for_a_bundle_with_the_rows`. In `legacy_dependency.rs`, a preview leader derives the raise.
  `known_issue_a_leader_of_the_preview_raises_the_rules_to_version_2` shows that followers still accept it.
- **Cost:** those hubs refuse reads of rows until the last hub is upgraded.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
