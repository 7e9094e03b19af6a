"""L22, L24, W7: a removed tablet accepted one handoff and offered the next in one batch, and then delivered it.
Correcting the group runs the second acceptance before its offer, so the destination is never credited.

`--control` writes the batch's two operations as separate entries.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, truck = fleet.hub, fleet.add_offline_device("truck")
    hub.write_operation(build_stock("receive", "port", "rice", 40))
    hub.write_operation(build_transfer("handoff.offer", "port", "depot", "rice", 40, handoff="WB-1"))
    fleet.synchronize(truck)
    operations = [
        {"type": "handoff.accept", "handoff": "WB-1"},
        build_transfer("handoff.offer", "depot", "camp", "rice", 40, handoff="WB-2"),
    ]
    truck.write_operations(operations if IS_CONTROL else [build_batch(*operations)])
    last_receipt = truck.write_operation({"type": "handoff.accept", "handoff": "WB-2"})
    hub.run_command("member", "remove", "truck")
    fleet.upload_entries(truck, last_receipt)
    print("corrected groups:", [(group["conflict_count"], group["changes"]) for group in hub.correct_groups()])
    fleet.check_stock("depot", "rice", 0)
    fleet.check_stock("camp", "rice", 40)
    print("handoffs (expected none):", hub.list_items("/v1/handoffs", view="confirmed"))


run_fleet_scenario(run_test)
