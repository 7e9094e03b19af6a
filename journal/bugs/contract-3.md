# contract-3: `trust-disk` succeeds on a demoted hub

- **Found by** a model tester, comparing with 0dcaae3.
- **Symptom:** a member with only `writer` got 200, not 403 `not_confirmer`.
- **Cause:** a candidate may waive missing history, and a node stays one for an hour after the request for its promotion.
- **Fix:** a node that is no confirmer takes the request only if it is a candidate that lacks history.
- **Test:** `a_demoted_hub_refuses_to_trust_its_disk`.
- **Cost:** none.
