"""Waybills count once, and near-duplicates prompt (docs/console.md).

The sender has forgotten a line, which no amendment adds. It reverses the dispatch WB-1, and sends WB-1 again under a new
code. The camp's offline tablet scans the first paper. After the merge, WB-1 is listed as in transit, with no warning and
no **Match** button, and **Receive** adds its goods again. With --control, the tablet accepts WB-1 by its paper number.
"""

from fault_tests.harness.clerks_support import *


def run_test(fleet):
    hub, tablet = fleet.hub, add_offline_device(fleet, "tablet")
    hub.write_lines([build_stock("receive", "depot", item, 100) for item in ("rice", "beans")])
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
        wait_until(lambda: not hub.list_items("shipments") or "twice" in page.inner_text("body"), "a question")
    row = hub.get_stock_row("north", "rice")
    fleet.check_condition(row["quantity"] == 10 or row.get("needs_recount"), f"10 have arrived; the row is {row}")


run_scenario(run_test)
