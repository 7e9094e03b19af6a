"""After a wipe, `;supersede` must be refused if any line of the first body has counted (G16).

The first body is saved with `precheck=false`, and its first line is rejected. --control puts that line last.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def build_body(quantity):
    lines = [build_stock("issue", "north", "oil", 1), build_stock("receive", "north", "rice", quantity)]
    return lines[::-1] if IS_CONTROL else lines


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    path = "/v1/operations?precheck=false&wait=confirmed"
    key = send_lines(tablet, build_body(40), path="/v1/idempotency-keys")["key"]
    send_lines(tablet, build_body(40), key, path)["items"]
    wipe_device(fleet, tablet)
    print(f"the edited body gets {send_lines(tablet, build_body(45), key + ';supersede', path)}")
    fleet.connect(tablet, idle_seconds=0)
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 40 or row.get("needs_recount"), f"row={row}; expected the quantity 40")


run_fleet_scenario(run_test)
