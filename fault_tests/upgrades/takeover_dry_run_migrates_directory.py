"""`kumo recover takeover` without `--yes` says that nothing was changed, so release 0.2.0 must still open the directory.

--control leaves the command out.
"""

from fault_tests.harness.restore_support import *


def run_test(root):
    old_binary = OLD_BINARIES["0.2.0"]
    hubs = create_hubs(root, 1, old_binary)
    device = create_device(root, "tablet", hubs, binary=old_binary).upgrade_binary()
    if not IS_CONTROL:
        log_step(device.run_command("recover", "takeover", "--confirmer", device.name, check=False)[1].splitlines()[0])
    try:
        device.upgrade_binary(old_binary).start_process().wait_until_readable()
    except RuntimeError:
        return [f"release 0.2.0 no longer starts: {device.log_path.read_text().splitlines()[-1]}"]
    return []


run_scenario(run_test)
