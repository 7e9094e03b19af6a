"""L22, L24: if an offer is `writer_revoked`, correcting its acceptance before the offer credits nothing.

`--control` writes the same two `conflict.correct` operations in the other order.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, truck, camp = fleet.hub, fleet.add_offline_device("truck"), fleet.add_offline_device("camp")
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    fleet.synchronize(truck, camp)
    offer = truck.write_operation(build_transfer("handoff.offer", "depot", "camp", "rice", 40, handoff="WB-1"))
    camp.import_from(truck)
    acceptance = camp.write_operation({"type": "handoff.accept", "handoff": "WB-1"})
    hub.run_command("member", "remove", "truck")
    fleet.synchronize(camp)
    print("conflicts:", [(item["operation"]["type"], item["reason"]) for item in hub.list_items("/v1/conflicts")])
    for conflict in [offer, acceptance] if IS_CONTROL else [acceptance, offer]:
        hub.write_operation({"type": "conflict.correct", "id": conflict["id"]})
    fleet.check_stock("depot", "rice", 60)
    fleet.check_stock("camp", "rice", 40)
    print("handoffs (expected none):", hub.list_items("/v1/handoffs", view="confirmed"))


run_fleet_scenario(run_test)
