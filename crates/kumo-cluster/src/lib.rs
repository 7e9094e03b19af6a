//! Local clusters, link emulation and benchmarks.
