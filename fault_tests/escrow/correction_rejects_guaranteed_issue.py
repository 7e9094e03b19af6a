"""G16: correcting a holder's older conflict draws on its reservation, so a `guaranteed` issue is rejected.

No device is wiped, restored, cloned or removed, and nobody releases the reservation. A writer without the admin
role corrects the conflict. `--control` corrects it after the holder has uploaded its issue.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, holder, clerk = fleet.hub, fleet.add_offline_device("holder"), fleet.add_offline_device("clerk")
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    hub.write_operation(build_stock("receive", "depot", "nets", 100))
    hub.write_operation(build_stock("reserve", "depot", "insulin", 10, reservation="R1", holder="holder"))
    fleet.synchronize(holder)

    # Two nodes use the waybill number WB-1. The holder's offer becomes a confirmed `already_exists` conflict.
    hub.write_operation(build_transfer("handoff.offer", "depot", "south", "nets", 5, handoff="WB-1"))
    offer = holder.write_operation(
        build_transfer("handoff.offer", "depot", "north", "insulin", 4, handoff="WB-1", reservation="R1")
    )
    fleet.synchronize(holder, clerk)
    print("offer:", holder.get_receipt(offer))
    print("confirmed reservations on the holder:", holder.list_items("/v1/reservations", view="confirmed"))

    issue = holder.write_operation(build_stock("issue", "depot", "insulin", 8, reservation="R1"))
    print("issue, offline:", issue)
    if IS_CONTROL:
        fleet.synchronize(holder)
    clerk.run_command("conflicts", "correct", offer["id"])
    fleet.synchronize(clerk, holder)
    final_receipt = holder.get_receipt(issue)
    check_condition(not issue["guaranteed"] or final_receipt["outcome"] == "applied", f"issue, merged: {final_receipt}")


run_fleet_scenario(run_test)
