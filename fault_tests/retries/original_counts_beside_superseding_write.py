"""Only one of a write and its `;supersede` counts, also if only a merge shows the superseding one (G16).

The superseding write is in a courier's bundle when the tablet is wiped. Its retry is `retry_undecidable`, so the client
sends the original. --without-retry sends only the original. --control imports the bundle before the wipe.
"""

import sys

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    fleet.disconnect(tablet)
    original_body, edited_body = ([build_stock("receive", "north", "rice", quantity)] for quantity in (40, 45))
    key = send_lines(tablet, original_body, path="/v1/idempotency-keys")["key"]
    receipt = send_lines(tablet, edited_body, key + ";supersede")["items"][0]
    bundle = tablet.call_api("GET", "/v1/bundle")
    if IS_CONTROL:
        hub.call_api("POST", "/v1/bundle", bundle)
    wipe_device(fleet, tablet)
    if "--without-retry" not in sys.argv:
        print(f"the retry of the edited body gets {send_lines(tablet, edited_body, key + ';supersede')}")
    print(f"the original body gets {send_lines(tablet, original_body, key)}")
    hub.call_api("POST", "/v1/bundle", bundle)
    hub.get_json(f"/v1/operations/{receipt['id']}", wait="confirmed")
    fleet.connect(tablet)
    row, conflicts = hub.get_stock_row("north", "rice"), hub.list_items("/v1/conflicts")
    check_condition(
        row["quantity"] in (40, 45) or row.get("needs_recount"),
        f"row={row}, conflict_count={len(conflicts)}; expected the quantity 40 or 45",
    )


run_fleet_scenario(run_test)
