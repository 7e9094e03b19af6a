# connectors22: `Node::change_membership` demoted a hub without consent

A model tester found it on 2dee6307.

- **How it showed.** The change that `kumo member add` refuses was confirmed.
- **Cause.** The method set `allows_demotion`.
- **Fix.** It uses the default options.
- **Tests.** `crates/kumo-cli/tests/interface/library_members.rs`.
