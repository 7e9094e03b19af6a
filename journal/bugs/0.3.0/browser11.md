# browser11: Issue stock proposed a protected lot without a share

A model tester found it on 2dee6307.

- **How it showed.** With a share of V2 only, it proposed V1, which the node refused.
- **Cause.** A lot without a share counted with its whole unreserved quantity, in the order of expiry.
- **Fix.** Lots with a share come first. Other lots are proposed only for the remainder.
- **Tests.** `crates/kumo-http/console/test/visibility.test.js`: "Issue stock proposes the lot of which the device has a share".
- **Second fix.** A lot in doubt comes last, and a row's deficit is deducted. `crates/kumo-http/console/test/sites.test.js`: "Issue stock skips a protected lot whose share is used up or in doubt" uses real shares.
- **Limits.** The console selects the lots itself, because the clerk must see them before the write. The precheck checks each.
