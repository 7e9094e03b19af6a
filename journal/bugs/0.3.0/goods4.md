# goods4: a late record with `first_expiring` took the wrong lot

A model tester found it on 2dee6307.

- **How it showed.** The issue that emptied `old` was taken from `new` again.
- **Cause.** Lots were selected by their present quantities.
- **Fix.** The precheck refuses it if any usable lot was counted after its date, or `before_count` names the site. An undated one
  flags its rows if a count has just emptied a lot.
- **Tests.** `late_decisions.rs` in the ledger tests: `first_expiring_is_refused_if_a_count_may_include_it`.
