# tablet5: A mistyped link or a lost Keystore key blocked a join

A model tester found it on 2dee6307. It has the cause, the fix and the tests of [tablet2](tablet2.md).

An undecryptable `console-token` also kept the node from starting. The launcher gives the console an invalid token instead, since an
empty one selects the owner's. `lost_console_token_stops_node.py` shows it. For the same reason the console ignores a blank token
in its form or in a link: "a blank token does not replace the stored one" in `crates/kumo-http/console/test/accounts.test.js`.
