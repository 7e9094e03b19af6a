"""I4: `status --wait` must succeed only once reads show every checkpoint that the node's peers have.

Trigger: the link has 256 kbit/s, and the hub confirmed a large write 3 s before the command. With `--control` the link is fast.
"""

import os
import time

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.keyed_load import RECEIVE
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    tablet.stop_process()
    tablet.proxies[0].bytes_per_second = None if IS_CONTROL else 32_000
    tablet.start_process().wait_until_ready()
    wait_for_convergence([hub, tablet])
    receipts = hub.write_operations(
        [{**RECEIVE, "note": os.urandom(60).hex()} for _ in range(10_000)], wait="confirmed"
    )
    expected_length, start = receipts[-1]["position"] + 1, time.monotonic()
    time.sleep(float(os.environ.get("DELAY_SECONDS", "3")))
    exit_code = tablet.run_command("status", "--wait", check=False).returncode
    confirmed_length = tablet.get_json("/v1/stock")["confirmed_length"]
    wait_for_convergence([hub, tablet])
    print(f"the tablet converged {time.monotonic() - start:.0f} s after the confirmation")
    if exit_code == 0 and confirmed_length < expected_length:
        return [f"`status --wait` succeeded at confirmed_length {confirmed_length}, and its hub has {expected_length}"]
    return []


run_scenario(run_test)
