# browser20: The browser's history restored the owner after Require a PIN

A model tester found it on 2dee6307.

- **How it showed.** The `/#token=` address still had the owner's rights.
- **Cause.** The link contained the node's permanent token.
- **Fix.** `kumo console` prints a link token, which ends when a `shared` token is added.
- **Tests.** `crates/kumo-http/console/test/safeguards.test.js`: "requiring a PIN ends the link that opened the console".
- **Cost and limits.** Other browsers that were opened with a link need a new one. A link that 0.3.0 printed has the permanent
  token, and ends only with that.
