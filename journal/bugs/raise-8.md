# raise-8: an old device answers 404 for its own confirmed writes after the raise

- **Found by** a model tester, with both released builds.
- **Cause:** they stop applying entries at a rules version that they lack, but keep answering reads. The manual said otherwise.
- **No fix exists** in this release, since the answers are the old build's. The automatic raise waits for every member
  ([raise-10](raise-10.md)), so this needs `kumo rules upgrade`. The manual now describes it.
- **Rejected:** withholding the raise's checkpoint from old devices. Old relays and bundles would still deliver it, and an old relay
  without it could pass no confirmation to the upgraded devices of its site.
- **Test:** none, since it needs an old binary.

The cases with an old program are closed: it [no longer connects](../merge/link-protocol-3.md), which `scripts/check_upgrade.py` checks.
