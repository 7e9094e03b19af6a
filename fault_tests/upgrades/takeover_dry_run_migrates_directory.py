"""`kumo recover takeover` without `--yes` says that nothing was changed, so release 0.2.0 must still open the directory.

--control leaves the command out.
"""

from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario


def run_test(root):
    old_binary = OLD_BINARIES["0.2.0"]
    hubs = start_hubs(root, 1, old_binary)
    device = start_device(root, "tablet", hubs, binary=old_binary).upgrade_binary()
    if not IS_CONTROL:
        log_step(
            device.capture_command("recover", "takeover", "--confirmer", device.name, check=False)[1].splitlines()[0]
        )
    try:
        device.upgrade_binary(old_binary).start_process().wait_until_ready(needs_quorum=False)
    except RuntimeError:
        return [f"release 0.2.0 no longer starts: {device.log_path.read_text().splitlines()[-1]}"]
    return []


run_scenario(run_test)
