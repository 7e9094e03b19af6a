"""R1, R8: after the only hub's clock is set by more than 30 s, the leader cannot compare two verified entries.

One tablet issues 30 of 100 offline, and another counts 70 an hour later. Both reach the hub before and after, and
neither changes its clock. The hub's clock is set by 40 s in between. `--control` leaves it unchanged.
"""

from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, issuer, counter = fleet.hub, fleet.add_offline_device("issuer"), fleet.add_offline_device("counter")
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(issuer, counter)
    fleet.advance_time(HOUR_SECONDS)
    issuer.write_operation(build_stock("issue", "camp", "rice", 30))
    fleet.advance_time(HOUR_SECONDS)
    if not IS_CONTROL:
        hub.call_api("PUT", "/v1/clock", {"offset_seconds": 40})
    fleet.synchronize(counter)
    counter.write_count("camp", "rice", 70, lists_emptied=False)
    fleet.synchronize(issuer, counter)
    issuer.proxy.is_open = counter.proxy.is_open = True
    fleet.wait_for_reconciliation("camp", "rice", timeout=40)
    row = hub.get_stock_row("camp", "rice", view="confirmed")
    check_condition(
        row["quantity"] == 70 and not row.get("needs_recount"),
        f"camp/rice: quantity={row['quantity']}, shelf=70, recount_reasons={row.get('recount_reasons')}",
    )


run_fleet_scenario(run_test)
