"""L1: the conflict of a receipt at a third site is not listed for that site, and its `goods` name the other destination.

A truck for `camp` is diverted to `clinic`, whose tablet has been removed while it was offline.
`--control` dispatches to `clinic` from the start.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, clinic = fleet.hub, fleet.add_offline_device("clinic")
    destination, shipment = "clinic" if IS_CONTROL else "camp", hub.create_shipment_code()
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    hub.write_operation(build_dispatch(shipment, "depot", destination, {"insulin": 40}))
    fleet.synchronize(clinic)
    receipt = clinic.try_operation(
        build_receipt(shipment, "depot", destination, "insulin", 40, 40, site="clinic"), refusals=(400, 409)
    )
    if not receipt:
        return
    hub.run_command("member", "remove", "clinic")
    clinic.proxy.is_open = True
    wait_until(lambda: hub.get_receipt(receipt)["status"] == "confirmed", "the upload of the receipt")
    print("goods:", [conflict["goods"] for conflict in hub.list_items("/v1/conflicts")])
    print("groups of the site:", len(hub.list_items("/v1/conflict-groups", site="clinic")))
    fleet.check_stock("clinic", "insulin", 40, accepts_early_receipt=True)


run_fleet_scenario(run_test)
