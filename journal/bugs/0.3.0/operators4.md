# operators4: the last restored hub refused reads, and no longer asked for `trust-disk`

A model tester found it. Release 0.3.0 has it too.

- **How it showed.** Three hubs were restored without a reboot. After `trust-disk` on two, the third had a quorum and no problem, but answered `catching_up`.
- **Cause.** Its boot marker has the length of the lost chain, and only the operator may lower that. The status asked for the command only while there was no quorum.
- **Fix.** A hub that has caught up with a majority, and still has a shorter chain than it has held, keeps asking.
- **Rejected.** Serving reads at once. The hub would show fewer confirmed entries than before, without its operator's word.
- **A wrong guess.** The first condition was the end of the pending loss, which that hub did not reach.
- **Tests.** `the_last_restored_hub_asks_for_trust_disk_while_it_refuses_reads`, which failed first, and `fault_tests/backups/last_restored_hub_refuses_reads.py`.
