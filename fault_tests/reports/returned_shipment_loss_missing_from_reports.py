"""H17: what a returned shipment lacks is in `/v1/losses`, but in no site's report.

100 are dispatched, and 60 come back to the depot. `--control` delivers the 60 to the camp.
"""

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, start_time = fleet.hub, fleet.read_time() - HOUR_SECONDS
    shipment = hub.create_shipment_code()
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    hub.write_operation(build_dispatch(shipment, "depot", "camp", {"insulin": 100}))
    hub.write_operation(
        build_receipt(shipment, "depot", "camp", "insulin", 100, 60, site="camp" if IS_CONTROL else "depot")
    )
    losses = hub.list_items("/v1/losses")
    rows = hub.list_items(
        "/v1/reports/period", to=format_time(start_time + DAY_SECONDS), **{"from": format_time(start_time)}
    )
    print("losses:", losses, "\nreports:", rows)
    lost_quantity = sum(row["lost"] for row in rows)
    check_condition(lost_quantity == 40, f"the sum of `lost` over all sites is {lost_quantity}, expected 40")


run_fleet_scenario(run_test)
