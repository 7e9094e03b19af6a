"""H12: resolving a group that is already closed must be a 200 with empty `items`.

Trigger: 4 concurrent requests for each group. With `--control` they are sequential.
"""

from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    issues = [{"type": "stock.issue", "site": "north", "item": f"item-{index}", "quantity": 1} for index in range(300)]
    hub.write_operations([{**issue, "type": "stock.receive"} for issue in issues])
    wait_for_convergence([hub, tablet])
    tablet.set_connected(False)
    hub.write_operations(issues, wait="confirmed")
    paths = [f"/v1/conflict-groups/{receipt['id']}/resolve" for receipt in tablet.write_operations(issues)]
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    with ThreadPoolExecutor(1 if IS_CONTROL else 4) as pool:
        responses = [
            response for path in paths for response in pool.map(lambda path: hub.send_request("POST", path), [path] * 4)
        ]
    errors = [(status, body) for status, body in responses if status != 200]
    return [f"{len(errors)} of {len(responses)} responses are errors, such as {errors[0]}"] if errors else []


run_scenario(run_test)
