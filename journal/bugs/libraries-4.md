# libraries-4: Devices that started without a carrier did not find each other

- **Found by:** A model tester.
- **Symptom:** With `--listen IP`, nothing was replicated in 120 s.
- **Cause:** The mDNS service was registered once, before the interface was usable.
- **Fix:** Discovery restarts when the interface gains a carrier or a new index.
- **Test:** kumo-transport `loopback`: (ignored by default, since it needs a network namespace)
  `devices_that_start_without_their_ip_or_a_carrier_find_each_other`.
- **Cost:** One listing of the interfaces every 2 s with a specific IP.
