# The cost of a cold test build

## Problem

`cargo test --no-run` took 59 CPU minutes. `cargo --timings` showed two causes. The setting `package."*"` also applies to
procedural macros and build scripts, so `syn`, `serde_derive` and their like were compiled at `opt-level = 3`. And every
optimized crate ran LLVM twice, because of the default thin LTO within a crate.

## Decision

Dependencies use `opt-level = 1` like the workspace, except for the hashes, the signatures and the codecs. Macros are not
optimized, and `lto = "off"`. One cold build then took 41 CPU minutes, with slightly more code and on a busy machine. The two
changes were not measured separately, and neither was their effect on the tests' own time.

The workspace's libraries are now 40% of the build, its test executables 21%, and dependencies 39%. The largest crates are
`kumo-ledger-frozen`, `kumo-replica` and `kumo-cluster`. `opt-level = 0` for the crates that do little computing is untried.
