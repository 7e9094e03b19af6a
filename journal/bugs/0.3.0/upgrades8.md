# upgrades8: a truck's request for its own site dropped its other shares

A model tester found it on dbf69b5f.

- **How it showed.** With more than 64 unlimited devices, the first stock at a truck's own site made it return its shares at every camp.
- **Cause.** That request listed only the own site.
- **Fix.** Every request lists the node's own site, also before that has stock. Its first stock then needs no request.
- **Failed attempt.** Keeping the other sites in that request left a moved tablet with the shares of its former camp, which an existing test caught.
- **Tests.** `fault_tests/escrow/own_site_request_drops_other_shares.py` failed first.
- **Cost.** None.
