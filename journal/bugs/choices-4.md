# choices-4: a repeated acceptance of a delivery of rules 2 counted twice

- **Found by** a model tester, on real processes. After the raise and a count of both sites, stock was 20 instead of 10, with no flag.
- **Cause.** Rules 2 keep only a site's last 64 deliveries, and the search of [fleets-4](fleets-4.md) ended with rules 1.
- **Fix.** The search covers both versions.
- **Test.** `the_precheck_refuses_a_delivery_that_the_second_rules_have_forgotten`.
- **Cost.** An early receipt in a database of the preview searches history too, until 200,000 entries follow the raise.
- **Open.** The limits of fleets-4, and a delivery whose acceptance preceded its offer. That pair also reads as one trip's end and the next one's start.
