"""`kumo reverse --writer` must list a movement whose batch also stores a number beyond the range of a double.

The control stores 1e300 instead of 1e400.
"""

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    body = (
        '{"type": "batch", "operations": [{"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40},'
        '{"type": "kv.put", "key": "limits/max", "value": %s}]}' % ("1e300" if IS_CONTROL else "1e400")
    )
    status, receipt = tablet.send_request("POST", "/v1/operations?wait=confirmed", body)
    if status != 200:
        print(f"the node refused the value: {receipt}")
        return []
    wait_for_convergence([hub, tablet])
    result = hub.run_command("reverse", "--writer", "tablet", "--from", "0", check=False)
    if result.returncode == 0 and receipt["id"] in result.stdout:
        return []
    return [f"the command exits with {result.returncode}: {result.stderr.strip()}"]


run_scenario(run_test)
