# stalls-1: a trusted hub confirms over the checkpoint of a device that has just connected

- **Found by** a model, because `the_only_hub_fetches_what_it_lost_before_it_confirms_again` failed in 10 of 41 runs.
- **Symptom:** the only hub and its tablet had different second checkpoints. The tablet's writes stayed tentative, and
  neither node reported two chains.
- **Cause:** `trust-disk` is refused while a linked node has more checkpoints. Here the tablet connected after the
  command, and less than 300 ms before the hub's election, so the hub proposed before it had asked for them.
- **Fix:** a new leader delays its first proposal for up to 3 s while a linked peer reports more checkpoints. The
  operator's word still decides: the delay only saves what is within reach.
- **Test:** `a_trusted_hub_fetches_a_longer_chain_that_connects_just_before_its_election`.
- **Cost:** a peer that reports a false count adds 3 s to each election.
