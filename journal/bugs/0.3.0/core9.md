# core9: Cutting a signature out of a bundle blocked a tablet's writes

A model tester found it on 2dee6307.

- **How it showed.** The joined run was imported, and its entries stayed tentative.
- **Cause.** The last signature's term was checked against every entry of the run.
- **Fix.** After a mismatch, the run's last entry decides.
- **Tests.** `joined_runs_block_backlog.py`.
