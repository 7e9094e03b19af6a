"""H10, L18: a group with a repeated `loss.acknowledge` previews its correction, but that correction is always a 409.

A tablet acknowledges a loss and issues goods while it is offline and removed. The hub has acknowledged the same loss.
`--control` leaves out the hub's acknowledgment.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_offline_device("camp")
    shipment = hub.create_shipment_code()
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    hub.write_operation(build_dispatch(shipment, "depot", "camp", {"insulin": 40}))
    hub.write_operation(build_receipt(shipment, "depot", "camp", "insulin", 40, 35))
    fleet.synchronize(camp)
    acknowledgment = {"type": "loss.acknowledge", "site": "camp", "item": "insulin", "quantity": 5}
    camp.write_operation(acknowledgment)
    if not IS_CONTROL:
        hub.write_operation(acknowledgment)
    issue = camp.write_operation(build_stock("issue", "camp", "insulin", 10, completed=True))
    hub.run_command("member", "remove", "camp")
    camp.proxy.is_open = True
    wait_until(lambda: hub.get_receipt(issue)["status"] == "confirmed", "the upload of the issue")
    for group in hub.list_items("/v1/conflict-groups"):
        print("preview:", group["changes"])
        result = hub.run_command("conflicts", "correct", group["id"], check=False)
        print(f"kumo conflicts correct: exit code {result.returncode}, {result.stderr.strip()}")
    quantity = hub.get_stock_row("camp", "insulin")["quantity"]
    check_condition(quantity == 25, f"camp/insulin after correcting every group: quantity={quantity}, shelf=25")


run_fleet_scenario(run_test)
