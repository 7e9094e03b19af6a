# core3: One entry with two signed terms blocked an honest device's writes

A model tester found it on 2dee6307.

- **How it showed.** A tablet held the entry under a valid term and wrote after it. The hub had the other signature, so the write
  stayed tentative.
- **Cause.** The term is outside the chain hash. The hub staged the run as another chain's for good, and dropped the valid
  signature as a duplicate.
- **Fix.** An entry that follows this chain attests its heads: its writer held them here, so the graph holds them whichever
  signature it has.
- **Tests.** `run_with_two_terms_blocks_writes.py`.
- **Cost and limits.** Replacing the signature would have needed a new request. After a split of the chain, a stolen key can now
  attest an entry of the other chain that is not newer than its own.
