# wipes-2: a restored hub carried another chain's write to the majority

- **Found by:** A model tester, on real processes.
- **Symptom:** An issue was confirmed as `insufficient_stock`, ahead of the receipt that it had seen.
- **Cause:** The source exclusion of [manual-10](manual-10.md).
  The hub staged the write of a device that extended its old chain, and then downloaded the other chain.
- **Fix:** The exclusion is reverted.
- **Test:** The tester's script only; the project has no test of this case.
- **Cost:** manual-10 is fully open again.
