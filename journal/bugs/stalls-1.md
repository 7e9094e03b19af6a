# stalls-1: a trusted hub confirms over the checkpoint of a device that has just connected

- **Found by** a model, because `the_only_hub_fetches_what_it_lost_before_it_confirms_again` failed in 10 of 41 runs.
- **Symptom:** the only hub and its tablet had different second checkpoints. The tablet's writes stayed tentative, and
  neither node reported two chains.
- **Cause:** `trust-disk` is refused while a linked node has more checkpoints. Here the tablet connected after the
  command, and less than 300 ms before the hub's election, so the hub proposed before it had asked for them. Chains
  were compared only when a link opened.
- **Fix:** a new leader delays its first proposal for up to 3 s while a linked peer reports more checkpoints. The
  operator's word still decides: the delay only saves what is within reach. A node also compares a peer's
  position once its own chain reaches it.
- **Tests:** `a_trusted_hub_fetches_a_longer_chain_that_connects_just_before_its_election` and
  `the_position_of_a_longer_chain_is_compared_once_this_chain_reaches_it`.
- **A second cause.** With the delay alone, the first test failed in 2 of 24 runs, and was weakened in error to skip that case.
  The only hub sends a checkpoint before its boot marker has the confirmed length. Restored then, it served its old view as
  `ready`, so the operator trusted it too early. The marker does have its vote, which is a certificate when there is one hub.
  A disk that lacks both that vote and its checkpoint now counts as behind, by at least one entry. The test has its case
  again, and `an_only_hub_serves_no_view_without_a_checkpoint_that_it_sent_before_its_sync` makes it deterministic.
- **Cost:** a peer that reports a false count adds 3 s to each election.
