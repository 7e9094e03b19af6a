# history2: A restored device refused the retry of a confirmed write with "nothing was saved"

- **Found by:** A model tester, on real processes of release 0.3.0.
- **How it showed:** Following the advice to override counted the issue twice.
- **Cause:** The precheck answered without regard to the known loss.
- **Fix:** While the node may lack own writes, each refusal of a keyed write that depends on the view keeps its code, and has `possibly_saved`. A key that this process issued is exempt.
- **Cost and limits:** New writes with client keys are refused in the same way on such a node.
- **Test:** `crates/kumo-cli/tests/interface/known_losses.rs`: `a_restored_device_refuses_a_keyed_write_as_possibly_saved`
