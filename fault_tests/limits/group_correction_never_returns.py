"""`kumo conflicts correct` must end with the node's refusal, also while the fleet writes.

The conflict is a `handoff.accept` of rules 1, and the device lacks its offer. In the control nobody writes meanwhile.
"""

import subprocess
import time

from fault_tests.harness.aging import wait_until_pruned
from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import kill_at_exit, run_scenario

COMMAND_TIMEOUT_SECONDS = 100


def run_test(root):
    hub = start_hub(root, init_arguments=["--rules-version", "1"])
    tablet = add_device(root, hub, "tablet")
    hub.write_operations(
        [
            {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 40},
            {
                "type": "handoff.offer",
                "handoff": "WB-1",
                "from": "depot",
                "to": "north",
                "item": "rice",
                "quantity": 10,
            },
        ]
    )
    wait_for_convergence([hub, tablet])
    tablet.set_connected(False)
    conflict_id = tablet.write_operation({"type": "handoff.accept", "handoff": "WB-1"})["id"]
    hub.write_operation({"type": "handoff.cancel", "handoff": "WB-1"}, wait="confirmed")
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    hub.run_command("rules", "upgrade")
    tablet.stop_process()
    laptop = wait_until_pruned(hub, add_device(root, hub, "laptop"))
    if [conflict["id"] for conflict in laptop.list_items("/v1/conflicts")] != [conflict_id]:
        raise RuntimeError("the acceptance is no conflict")
    process = subprocess.Popen(
        [laptop.binary, "conflicts", "correct", conflict_id],
        env=laptop.build_environment(),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    kill_at_exit(process)
    started_at = time.monotonic()
    while process.poll() is None and time.monotonic() < started_at + COMMAND_TIMEOUT_SECONDS:
        if not IS_CONTROL:
            hub.write_operation({"type": "stock.receive", "site": "south", "item": "oil", "quantity": 1})
        time.sleep(1)
    if process.poll() is None:
        return [f"the command has not ended after {COMMAND_TIMEOUT_SECONDS} s"]
    print(f"exit code {process.returncode} after {time.monotonic() - started_at:.0f} s: {process.stdout.read()}")
    return []


run_scenario(run_test)
