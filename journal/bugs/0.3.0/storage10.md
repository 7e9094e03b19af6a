# storage10: A wiped device without a link never spent protected stock again

- **Found by:** A model tester.
- **How it showed:** Four round trips of bundles changed nothing.
- **Cause:** The empty entry that ends a loss was written only with a quorum, and only counted in its process.
- **Fix:** The node also writes it after an import, or once checkpoints reach it, and stores its id. Without a quorum, its confirmation and the answers of the linked peers end the loss.
- **Test:** `fault_tests/storage/bundle_only_device_never_ends_loss.py`
