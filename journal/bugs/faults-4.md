# faults-4: the rules are raised while a hub runs 0.1.0

- **Found by** a model tester. Two concurrent membership changes then stopped confirmation.
- **Cause.** The old hub kept voting, and derived other effects. `rules upgrade` checked no hub.
- **Fix.** It answers 409 `old_hub` unless every hub has reported a release that supports the version. An admin's device asks its hub.
- **Test.** `the_upgrade_is_refused_while_a_hub_reports_an_old_release`. It replaces the tester's script, whose setup is now refused.
- **Cost.** Up to 3 s before a refusal. An admin's node of an earlier release, and a program that calls `change_membership`, still check nothing.
