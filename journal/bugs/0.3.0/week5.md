# week5: a short early `handoff.accept` leaves its handoff open

A model tester found it on 2dee6307.

- **How it showed.** 3 of 30 stayed in transit with no loss, and the name stayed blocked.
- **Cause.** Without a visible line, the acceptance expects only what arrived.
- **Fix.** None.
- **Open:** Closing the line in the rules would book a false loss if the acceptance is a part, or belongs to the next trip of a reused name. An amendment of `expected` by the leader was not tried, for lack of time. Amending `expected` by hand closes it.
- **Tests.** `receipts.rs` in the ledger tests: `known_issue_a_short_early_acceptance_leaves_its_handoff_open`.
