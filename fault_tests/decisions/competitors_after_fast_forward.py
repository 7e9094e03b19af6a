"""H11: a 200 of `/v1/conflicts/{id}/competitors` must list the entry that caused the conflict.

Trigger: the device fast-forwards when it reconnects. With `--control` the hub has too few entries for a snapshot.
An error response such as 410 `pruned` is not counted as a violation.
"""

import os
import time

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

ISSUE = {"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": 1}


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    hub.write_operation({**ISSUE, "type": "stock.receive"})
    wait_for_convergence([hub, tablet])

    tablet.set_connected(False)
    conflict_id = tablet.write_operation(ISSUE)["id"]
    for _ in range(1 if IS_CONTROL else 14):
        hub.write_operations(
            [
                {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1, "note": os.urandom(12).hex()}
                for _ in range(10_000)
            ],
            wait="confirmed",
        )
    time.sleep(15)  # The hub builds and certifies its snapshot.
    winner_id = hub.write_operation(ISSUE, wait="confirmed")["id"]
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    jump_count = tablet.get_status()["counters"]["snapshot_jumps"]
    if (jump_count == 0) != IS_CONTROL:
        raise RuntimeError(f"snapshot_jumps is {jump_count}")
    print("receipt of the winning issue on the tablet:", tablet.send_request("GET", f"/v1/operations/{winner_id}")[:2])

    violations = []
    for node in [hub, tablet]:
        status, body = node.send_request("GET", f"/v1/conflicts/{conflict_id}/competitors")
        ids = [item["id"] for item in body.get("items", [])]
        print(node.name, status, ids, "next:", body.get("next"))
        if status == 200 and winner_id not in ids:
            violations.append(f"{node.name}: 200 with competitors {ids}; expected {winner_id}")
    return violations


run_scenario(run_test)
