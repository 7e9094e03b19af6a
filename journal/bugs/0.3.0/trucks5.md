# trucks5: An only hub with the right time did not decide expiry

A model tester found it on real processes.

- **How it showed.** A slow tablet issued an expired lot after an offline reboot. A fast one refused usable lots, and advised their disposal.
- **Cause.** A reboot dropped the only sample. Otherwise the later of both clocks decides.
- **Fix.** A device keeps its hub's last time as a lower bound for expiry. If the clocks disagree, the refusal says so.
- **No fix for the fast tablet.** A tablet that is ahead of a right hub gets the same samples as a right tablet whose only hub is behind. The second must
  refuse the lot. The same holds for an only hub that is ahead.
- **Tests.** `only_hub_does_not_decide_expiry.py`, which failed first. With `--fast`, it is expected to fail.
- **Cost and limits.** A hub's time that is ahead also outlasts a reboot, until the next contact.
