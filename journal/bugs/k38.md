# K38: durability and access lists are untested on Windows and macOS (open)

- **Found by** the project's records. No failure is known, so there is no expected-failure test.
- **Why it stays open.** No Windows or macOS machine was available. Wine maps syncs and access lists to Linux calls, so it shows
  neither what NTFS keeps after a power loss nor what Windows denies.
- **What was checked.** The correctness fixes changed `kumo-platform`, so the cross checks were repeated after most of them, with
  conda-forge's Rust 1.95 and its sources. The Windows build has no warning, and `scripts/check-platforms.sh` passes its steps
  `windows` (platform tests, and clusters under wine, alone and with Linux nodes) and `macos` (a type check).
