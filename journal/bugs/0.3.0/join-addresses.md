# join-addresses: A wiped tablet knew only its inviter

A model tester listed it as a lead on 2dee6307, and a model developer reproduced it.

- **How it showed.** While the inviter was down, the tablet found neither of two other hubs.
- **Cause.** `kumo join` configures only the inviter, and the learned addresses are in `data/`.
- **Fix.** The join copies them to `join-addresses`, which a node reads if it knows no other node's address.
- **Rejected.** Configuring every hub as a peer would change how a healthy device chooses its hub.
- **Tests.** `wiped_tablet_knows_only_its_inviter.py`, which failed first.
- **Cost and limits.** The copy is not updated, and a device that an earlier release joined has none.
