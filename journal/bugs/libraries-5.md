# libraries-5: Replugging the adapter ended discovery

- **Found by:** A model tester.
- **Symptom:** With `--listen IP`, nothing was replicated in 120 s.
- **Cause:** The mDNS library resolves the IP to an interface index once.
- **Fix:** See [libraries-4](libraries-4.md).
- **Test:** kumo-transport `loopback`: (ignored by default, since it needs a network namespace)
  `discovery_continues_after_the_interface_is_removed_and_added`.
- **Cost:** See libraries-4.
