# tablet7: A removed tablet without a view was never erased

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Its view and its snapshot were damaged. It uploaded its write, and kept its files.
- **Cause:** The first query took the chain from the view, which a removed key cannot rebuild.
- **Fix:** Without a view, it reads the chain from the history.
- **Test:** `removed_device_without_a_view_is_erased`.
- **Cost:** None.
