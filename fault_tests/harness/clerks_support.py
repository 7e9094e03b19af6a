"""Adds waybills and a browser to the fleet of `trucks_support`. The browser needs Playwright and Chromium."""

import re
import sys

from fault_tests.harness.trips_support import *

run_scenario = sys.modules["fault_tests.harness.trucks_support"].run_scenario


@contextlib.contextmanager
def open_console(node):
    """Yields a page with the console of `node`, at the size of a phone."""
    from playwright.sync_api import sync_playwright

    link = re.search(r"http\S+", node.run_command("console").stdout)[0]
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-sandbox"])
        page = browser.new_context(viewport={"width": 390, "height": 800}).new_page()
        page.goto(link)
        yield page
        browser.close()


def click_button(scope, label):
    scope.get_by_role("button", name=label, exact=True).first.click()


def send_waybill(node, quantities, **fields):
    """Dispatches `quantities` by item. Returns the receipt and the text of the printed codes."""
    shipment = node.send_request("POST", "/v1/shipment-codes")["shipment"]
    lines = [{"item": item, "quantity": quantity} for item, quantity in quantities.items()]
    route = {"shipment": shipment, "from": "depot", "to": "north"}
    receipt = node.write_operation({"type": "shipment.dispatch", **route, "lines": lines, **fields})
    return receipt, " ".join(node.get_json("/v1/waybill", shipment=shipment)["codes"])


def receive_waybill(node, codes, quantities, is_partial=False):
    """Saves what the console does after a scan of `codes`, if `quantities` have arrived."""
    operation = node.send_request("POST", "/v1/drafts/receipt", codes.encode())["operation"]
    for line in operation["lines"]:
        line["quantity"] = quantities[line["item"]]
        line["expected"] = min(line["expected"], line["quantity"]) if is_partial else line["expected"]
    return node.write_operation(operation)


def return_shipment(node):
    """Saves what **Return** does in the row of the only open shipment."""
    [shipment] = node.list_items("shipments")
    route = {name: shipment[name] for name in ("shipment", "from", "to")}
    lines = [{**line, "expected": line["quantity"]} for line in shipment["lines"]]
    return node.write_operation({"type": "shipment.receive", **route, "site": shipment["from"], "lines": lines})


def check_shelf(fleet, site, item, shelf_quantity):
    """Checks that the row equals its shelf, has `needs_recount`, or is named by a conflict or an early receipt."""
    row = fleet.hub.get_stock_row(site, item)
    lists = {route: fleet.hub.list_items(route) for route in ("conflicts", "early-receipts", "handoffs", "losses")}
    is_met = (
        row["quantity"] == shelf_quantity or row.get("needs_recount") or lists["conflicts"] or lists["early-receipts"]
    )
    fleet.check_condition(is_met, f"the shelf has {shelf_quantity}; the row is {row}, with {lists}")
