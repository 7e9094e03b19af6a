"""L24, W7: two nodes decide differently on a removed tablet's offer. The camp's acceptance becomes a conflict whose
correction credits nothing, and its row gets no `needs_recount`. `--control` rejects the offer by a reservation instead.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, truck, camp = fleet.hub, fleet.add_offline_device("truck"), fleet.add_offline_device("camp")
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    fleet.synchronize(truck)
    offer = truck.write_operation(build_transfer("handoff.offer", "depot", "camp", "rice", 40, handoff="WB-1"))
    if IS_CONTROL:
        hub.write_operation(build_stock("reserve", "depot", "rice", 90, reservation="R1"))
        hub.wait_for_confirmation()
    else:
        hub.run_command("member", "remove", "truck")
    fleet.upload_entries(truck, offer)
    fleet.synchronize(camp)
    hub.run_command("conflicts", "resolve", offer["id"])
    camp.run_command("conflicts", "correct", offer["id"])
    camp.write_operation({"type": "handoff.accept", "handoff": "WB-1"})
    fleet.synchronize(camp)
    print(
        "corrected groups:", [(group["cause"]["operation"]["type"], group["changes"]) for group in hub.correct_groups()]
    )
    fleet.check_stock("depot", "rice", 60)
    fleet.check_stock("camp", "rice", 40)


run_fleet_scenario(run_test)
