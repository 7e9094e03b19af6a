"""The harness of the fault tests. fault_tests/README.md lists its modules."""
