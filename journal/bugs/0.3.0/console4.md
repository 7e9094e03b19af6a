# console4: The recent writes showed the outcome of another entry

A model tester found it on f08ab6ee.

- **How it showed.** An applied receipt was listed as rejected, and a rejected one as applied.
- **Cause.** A write of several entries followed only its last, which was the expiry date.
- **Fix.** It follows every entry except accompanying dates. Once the last is confirmed, it reads them all from history, and shows how many are rejected.
- **Tests.** `crates/kumo-http/console/test/reported_outcomes.test.js`: "a receipt is listed as applied", "the second receipt" and "a stocktake is listed with the rejection of its first count".
