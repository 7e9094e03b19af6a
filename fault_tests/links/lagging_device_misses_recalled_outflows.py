"""A connected device whose view lags behind a recall takes no more of that lot, and does not call its trace complete.

The site's budget delays the view. With --control, the device first runs `kumo sync`.
"""

import os

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until

LOT = {"item": "insulin", "lot": "A"}


def check_recall(fleet):
    hub, tablet = fleet.hub, fleet.add_device("north")
    hub.confirm_operations(*(build_stock("receive", site, quantity=100, **LOT) for site in ("north", "south")))
    fleet.connect(tablet, idle_seconds=0)
    receipt = tablet.write_confirmed(build_stock("issue", "north", quantity=1, **LOT))
    tablet.stop_process().start_process("--uplink-budget-mb-per-day", "1").wait_until_ready()
    for index in range(8):
        hub.write_confirmed({"type": "kv.put", "key": f"photo/{index}", "value": os.urandom(30_000).hex()})
    wait_until(lambda: "budget of" in (tablet.get_status()["uplink"]["view_wait"] or ""), "the delay of the view")
    hub.write_confirmed(build_stock("issue", "south", quantity=40, **LOT))
    hub.write_confirmed({"type": "lot.hold", "hold": "recall", **LOT})
    wait_until(lambda: tablet.get_status()["reported_holds"], "the bulletin")
    if IS_CONTROL:
        tablet.run_command("sync")

    status, body = tablet.send_operation({"type": "entry.amend", "id": receipt["id"], "quantity": 50, **LOT})
    check_condition(status == 409, f"a greater outflow of the recalled lot is refused: {status} {body}")
    trace = tablet.get_json("/v1/reports/recall", **LOT)
    sites = {outflow["site"] for outflow in trace["outflows"]}
    check_condition("south" in sites or not trace["has_all_outflows"], f"a complete trace has all outflows: {trace}")
    print(tablet.capture_command("recall", "--item", "insulin", "--lot", "A")[1])


run_fleet_scenario(check_recall)
