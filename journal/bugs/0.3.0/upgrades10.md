# upgrades10: a corrected diversion made a hub refuse the cards of its site

A model tester found this regression on dbf69b5f. Release 0.3.0 passes.

- **How it showed.** Two short periods after the correction, every card of the third site was a 503.
- **Cause.** A replay of one site reads the decision's row, which the view had collected.
- **Fix.** A node that has the history then replays all sites, which needs no such row.
- **Tests.** `fault_tests/reports/corrected_diversion_fails_hub_card.py` failed first.
- **Cost.** Such a read replays the unindexed entries twice.
