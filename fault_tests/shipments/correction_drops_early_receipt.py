"""L1, L18: correcting a batch that was rejected as `not_found` omits its early receipt, although nothing repeats it.

The camp records a delivery and completes its unloading task in one batch, before the depot's dispatch has merged.
An admin has completed that task meanwhile. `--control` lets the admin leave the task open.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, depot, camp = fleet.hub, fleet.add_offline_device("depot"), fleet.add_offline_device("camp")
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    hub.write_operation({"type": "task.create", "task": "unload", "site": "camp", "title": "Unload the truck"})
    hub.write_operation({"type": "task.handoff", "task": "unload", "to": "camp"})
    fleet.synchronize(depot, camp)

    shipment = depot.create_shipment_code()
    depot.write_operation(build_dispatch(shipment, "depot", "camp", {"insulin": 40}))
    batch = camp.write_operation(
        build_batch(
            build_receipt(shipment, "depot", "camp", "insulin", 40, 40), {"type": "task.complete", "task": "unload"}
        )
    )
    if not IS_CONTROL:
        hub.write_operation({"type": "task.complete", "task": "unload"})
    fleet.synchronize(camp)
    print("batch:", hub.get_receipt(batch))
    print("corrected groups:", [(group["cause"]["goods"], group["changes"]) for group in hub.correct_groups()])
    fleet.synchronize(depot)
    print("in transit:", hub.list_items("/v1/shipments"))
    fleet.check_stock("depot", "insulin", 60, accepts_early_receipt=True)
    fleet.check_stock("camp", "insulin", 40, accepts_early_receipt=True)


run_fleet_scenario(run_test)
