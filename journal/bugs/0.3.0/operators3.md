# operators3: an only hub that was restored from an image refused an unprotected item for ever

A model tester found it, in the fix of [shares1](shares1.md).

- **How it showed.** The image preceded the protection of an item. After `trust-disk --accept-data-loss`, each issue was refused with the advice to reach a hub.
- **Cause.** An only hub dropped a stored protection only after a detected loss, and a restored image looks like a reboot.
- **Fix.** The operator's acceptance of the loss drops it too. Until then, the status names the item and that command.
- **Tests.** `an_only_hub_refuses_an_item_whose_protection_it_has_lost_until_the_operator_accepts_that`, which failed first, and
  `fault_tests/escrow/restored_only_hub_refuses_unprotected_item.py`.
