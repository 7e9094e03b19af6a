# embedding-6: an unsupported rules version is confirmed

- **Found by** a model tester, with the library. The hub then refused every write, and a version cannot be lowered.
- **Cause.** Nothing compared `SetRulesVersion` with the application's version.
- **Fix.** The admin's node refuses it, so that node must be upgraded first.
- **Test.** `custom_application::a_rules_version_that_the_application_lacks_is_refused` in kumo-node.
