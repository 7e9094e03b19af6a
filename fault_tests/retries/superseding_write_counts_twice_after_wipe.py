"""Of a write with an issued key and its edited version with `;supersede`, only one may count, also after a wipe.

The first body is confirmed, and the tablet has caught up with it again. The control only restarts the tablet.
"""

import shutil

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40}
    key = tablet.send_request("POST", "/v1/idempotency-keys", operation)[1]["key"]
    if (
        tablet.send_request("POST", "/v1/operations?wait=confirmed", operation, {"Idempotency-Key": key})[1]["status"]
        != "confirmed"
    ):
        raise RuntimeError("the first body is not confirmed")
    tablet.stop_process()
    if not IS_CONTROL:
        shutil.rmtree(tablet.directory / "data")
    tablet.start_process().wait_until_ready()
    wait_for_convergence([hub, tablet])
    status, response = tablet.send_request(
        "POST", "/v1/operations?wait=confirmed", {**operation, "quantity": 45}, {"Idempotency-Key": f"{key};supersede"}
    )
    print(f"the edited body gets {status}: {response}")
    wait_for_convergence([hub, tablet])
    row = get_stock(hub, "north")["rice", ""]
    return [] if row[0] in (40, 45) else [f"rice has (quantity, needs_recount) {row}; expected 40 or 45"]


run_scenario(run_test)
