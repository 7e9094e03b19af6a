"""Waybills count once, and near-duplicates prompt (docs/console.md).

The sender has forgotten a line, which no amendment adds. It reverses the dispatch WB-1, and sends WB-1 again under a new
code. The camp's offline tablet scans the first paper. After the merge, WB-1 is listed as in transit, with no warning and
no **Match** button, and **Receive** adds its goods again. With --control, the tablet accepts WB-1 by its paper number.
"""

from fault_tests.harness.browser import click_button, open_console
from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import accept_rice, receive_waybill, send_waybill
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet", stays_connected=False)
    hub.write_operations([build_stock("receive", "depot", item, 100) for item in ("rice", "beans")])
    dispatch, codes = send_waybill(hub, {"rice": 10}, waybill="WB-1")
    hub.write_operation({"type": "entry.reverse", "id": dispatch["id"]})
    send_waybill(hub, {"rice": 10, "beans": 3}, waybill="WB-1")
    if IS_CONTROL:
        accept_rice(tablet, "WB-1", 10)
    else:
        receive_waybill(tablet, codes, {"rice": 10})
    fleet.connect(tablet)
    with open_console(hub) as page:
        page.get_by_role("link", name="Waybills").click()
        click_button(page, "Receive")
        dialog = page.get_by_role("dialog")
        dialog.get_by_label("Arrived: rice").wait_for()
        click_button(dialog, "Save")
        wait_until(lambda: not hub.list_items("/v1/shipments") or "twice" in page.inner_text("body"), "a question")
    row = hub.get_stock_row("north", "rice")
    check_condition(row["quantity"] == 10 or row.get("needs_recount"), f"10 have arrived; the row is {row}")


run_clock_scenario(run_test)
