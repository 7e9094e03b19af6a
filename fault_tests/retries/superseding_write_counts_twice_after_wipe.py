"""Of a write with an issued key and its edited version with `;supersede`, only one may count, also after a wipe.

The first body is confirmed, and the tablet has caught up with it again. The control only restarts the tablet.
"""

from fault_tests.harness.connectors_support import *


def run_test(root, is_control):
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
    if not is_control:
        shutil.rmtree(tablet.directory / "data")
    tablet.start_process().wait_until_ready()
    wait_for_convergence([hub, tablet])
    status, response, _ = tablet.send_request(
        "POST", "/v1/operations?wait=confirmed", {**operation, "quantity": 45}, {"Idempotency-Key": f"{key};supersede"}
    )
    print(f"the edited body gets {status}: {response}")
    wait_for_convergence([hub, tablet])
    row = get_stock(hub, "north")["rice", ""]
    return [] if row[0] in (40, 45) else [f"rice has (quantity, needs_recount) {row}; expected 40 or 45"]


run_scenario(run_test)
