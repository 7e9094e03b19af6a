# connectors21: The library enrolled a member that no command could remove

A model tester found it on 2dee6307.

- **How it showed.** A name in decomposed form was `not_found` in every spelling.
- **Cause.** The API looked up only the composed form.
- **Fix.** It matches stored names by their normal form, present members first.
- **Tests.** `crates/kumo-cli/tests/interface/library_members.rs`.
