# stress10: `first_expiring` reported a false shortage beyond 1,000 lots

A model tester found it on 2dee6307.

- **How it showed.** 1,200 of 1,500 single units were `insufficient_stock`.
- **Cause.** The last of 1,000 lots got the rest.
- **Fix.** The precheck refuses it as `too_large`, and names the limit.
- **Tests.** `spenders.rs` in the ledger tests: `first_expiring_names_its_limit_of_lots`.
- **Cost and limits.** With `precheck=false` the last lot still gets a flagged shortfall.
