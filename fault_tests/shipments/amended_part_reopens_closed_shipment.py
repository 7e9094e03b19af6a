"""A shipment that was closed as short has nothing in transit.

One tablet amends its part from 50 to 45, while another closes the shipment. With --control, the closure follows the amendment.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def check_closed_shipment(fleet):
    hub, shipment = fleet.hub, fleet.hub.create_shipment_code()
    hub.confirm_operations(
        build_stock("receive", "depot", "rice", 100), build_dispatch(shipment, "depot", "camp", {"rice": 100})
    )
    first, second = [fleet.add_device(name, stays_connected=False) for name in ("first", "second")]
    part = first.write_applied(build_receipt(shipment, "depot", "camp", "rice", 50, 50))
    fleet.synchronize(first, second)
    amendment = first.call_api("POST", "/v1/drafts/amendment", {"id": part["id"], "quantity": 45, "partial": True})
    first.write_applied(amendment["operation"])
    if IS_CONTROL:
        fleet.synchronize(first, second)
    second.write_applied(second.call_api("POST", "/v1/drafts/closure", shipment)["operation"])
    fleet.synchronize(second, first)

    fleet.check_exact_stock("camp", "rice", 45)
    lost, in_transit = [sum(row["quantity"] for row in hub.list_items(path)) for path in ("/v1/losses", "/v1/handoffs")]
    check_condition(
        (lost, in_transit) == (55, 0), f"{lost} units are lost and {in_transit} in transit; expected 55 and 0"
    )


run_fleet_scenario(check_closed_shipment)
