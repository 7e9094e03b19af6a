# holders-1: a preview leader confirms the raise to rules 2 after most hubs are upgraded (open)

- **Found by** a model tester, on real processes.
- **Symptom:** the upgraded hubs showed a confirmed count as rejected until the last hub's upgrade. If that hub was wiped, the count stayed rejected.
- **Cause:** only an upgraded leader skips the raise. Followers accept both sets of effects.
- **Not fixed.** A refusal by followers was considered, but not built. A checkpoint that a hub accepted before its upgrade may be
  confirmed, and every later leader must propose it again, so a plain refusal could stop confirmation permanently. The manual no longer
  claims the rejection, which is no fix.
- **Left to try:** refuse that checkpoint only from a leader of an earlier release, and elect an upgraded one.
- **Test:** `known_issue_a_leader_of_the_preview_raises_the_rules_to_version_2` shows the cause. The symptom needs the preview's binary.
