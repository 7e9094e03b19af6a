# depots-7: a refused acceptance by name flags one more trip after the counts

A model tester found it on real processes.

- **Cause.** The next offer may be the late record of those goods. Its entry equals that of a new trip, and not flagging it was [depots-4](depots-4.md).
- **Fix.** The rules stay. The manual had promised that the next trip is ordinary, and now names this case.
- **Test.** `late_offer_of_a_refused_acceptance_stays_in_doubt`.
