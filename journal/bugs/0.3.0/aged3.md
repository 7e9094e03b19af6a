# aged3: A new hub behind a pruned relay was never promoted

A model tester found it on 2dee6307.

- **How it showed.** The promotion failed with `not_caught_up`.
- **Cause.** A candidate kept a device's route, and asked only that relay for history.
- **Fix.** A candidate that lacks history leaves its site's tree, and so links to a hub itself.
- **Tests.** `new_hub_behind_pruned_relay.py`.
- **Cost and limits.** A second uplink at that site during the download.
