# audit2: `kumo serve` aborted in a deleted working directory

A model tester found it on 55247d0b.

- **How it showed.** A panic of `lsm-tree`, although the data directory was absolute.
- **Cause.** The library resolves its default path before it takes the given one.
- **Fix.** The command then makes the data directory its working directory.
- **Tests.** `deleted_working_directory_panics.py`.
- **Cost and limits.** An embedded node, and a store that is opened again after a later deletion, still depend on the library.
