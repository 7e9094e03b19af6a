# operators7: after `trust-disk`, two or three damaged hubs confirmed no own write

A model tester found it. Release 0.3.0 has it too.

- **How it showed.** A flipped bit on each hub took checkpoints that its own writes follow. All later writes of those hubs stayed tentative.
- **Cause.** The fix of [shares2](shares2.md) applied only to an only hub, since one of several may yet fetch the checkpoints.
- **Fix.** A hub records that its lost checkpoints are abandoned, by the command or by the evidence of [operators6](operators6.md). It then attests its writes as an only hub does.
- **A second cause.** One run in five with three hubs still failed. An attested write also depended on a lost entry, and a waiver released only entries with a term of this chain.
  It now releases attested ones too.
- **Cost.** At most one empty entry of each such hub for each lost checkpoint.
- **Test.** `fault_tests/chain_recovery/trusted_hubs_confirm_no_own_write.py`, also with `--three-hubs` and `--lost-dependency`.
