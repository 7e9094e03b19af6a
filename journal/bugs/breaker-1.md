# breaker-1: the retry of a saved acceptance was refused as a repeated delivery

- **Found by** a model tester, on real processes. It was a regression of [fleets-4](fleets-4.md).
- **Symptom.** A keyed acceptance was saved under rules 2, and repeated a delivery of rules 1. After the raise, its retry was a 409 that said nothing was saved.
- **Cause.** The search of history preceded the lookup of the idempotency key, and rules 2 keep only a site's last 64 deliveries.
- **Fix.** Before it refuses, the API has the node look up the key.
- **Test.** `the_idempotency_key_precedes_the_search_for_a_delivery_of_the_first_rules`.
- **Cost.** One request to the replica per refusal.
