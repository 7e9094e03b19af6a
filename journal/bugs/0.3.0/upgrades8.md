# upgrades8: a truck's request for its own site dropped its other shares

A model tester found it on dbf69b5f.

- **How it showed.** With more than 64 unlimited devices, the first stock at a truck's own site made it return its shares at every camp.
- **Cause.** That request listed only the own site.
- **Fix.** It keeps the other sites, and drops the oldest if there are more than four.
- **Tests.** `fault_tests/upgrades/own_site_request_drops_other_shares.py` failed first.
- **Cost.** None.
