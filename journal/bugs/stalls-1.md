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
- **The first test was wrong too.** With the delay alone, it failed in 2 of 24 runs, where the tablet connected after
  the hub had confirmed. It took `ready` for "has fetched", which holds only for checkpoints that the hub had shown. It
  now lets the hub show the checkpoint before the kill.
- **Cost:** a peer that reports a false count adds 3 s to each election.
