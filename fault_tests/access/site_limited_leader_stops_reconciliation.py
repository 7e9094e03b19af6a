"""A leader that is limited to one site must still reconcile that site's rows while another site has concurrent counts.

--control does not limit the hub.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until


def format_time(age_seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - age_seconds))


def run_test(fleet):
    hub = fleet.hub
    first, second = fleet.add_device("first"), fleet.add_device("second")
    for site in ("north", "south"):
        hub.write_confirmed(build_stock("receive", site, "rice", 100, occurred_at=format_time(7200)))
    if not IS_CONTROL:
        hub.try_operation({"type": "member.set_sites", "member": "hub", "sites": ["north"]})
    fleet.connect(first, second)
    fleet.disconnect(first, second)
    first.write_operation(build_stock("issue", "north", "rice", 30, occurred_at=format_time(3600), completed=True))
    second.write_operation(build_stock("count", "north", "rice", 70))
    for device in (first, second):
        device.write_operation(build_stock("count", "south", "rice", 90))
    fleet.connect(first, second)
    poll_until(lambda: not hub.list_items("/v1/stock", needs_recount="true"), 75)
    status = hub.get_json("/v1/status")
    print({field: status.get(field) for field in ("problems", "warnings", "notices")})
    print([line for line in (fleet.root / "hub.log").read_text().splitlines() if "WARN" in line][-2:])
    print(f"south: {hub.get_stock_row('south', 'rice')}")
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 70 and not row.get("needs_recount"), f"north: {row}, expected 70 with no flag")


run_fleet_scenario(run_test)
