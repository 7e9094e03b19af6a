"""Adds amendment drafts and a check of transit and losses to the fleet of `rights_support`."""

import sys

from fault_tests.harness.trucks_support import *

# These scenarios need no simulated time, and one starts on an earlier release.
run_scenario = sys.modules["fault_tests.harness.rights_support"].run_scenario


def dispatch_stock(node, shipment, quantity):
    """Returns the receipt of a dispatch of `quantity` units of rice, which the depot must have."""
    lines = [{"item": "rice", "quantity": quantity}]
    return node.write_operation(
        {"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}
    )


def start_shipment(node, quantity, shipment=None):
    """Stocks the depot with 1,000 units and dispatches `quantity`. Returns the shipment's name and the receipt."""
    node.write_operation(build_stock("receive", "depot", "rice", 1000))
    shipment = shipment or node.send_request("POST", "/v1/shipment-codes")["shipment"]
    return shipment, dispatch_stock(node, shipment, quantity)


def amend_entry(node, receipt, quantity, **fields):
    """Saves the draft that `kumo amend` and the console use."""
    draft = node.send_request("POST", "/v1/drafts/amendment", {"id": receipt["id"], "quantity": quantity, **fields})
    return node.write_operation(draft["operation"])


def add_offline_device(fleet, name):
    device = fleet.add_device(name)
    fleet.disconnect(device)
    return device


def correct_groups(node):
    for group in node.list_items("conflict-groups"):
        node.send_request("POST", f"/v1/conflict-groups/{group['id']}/correct?wait=confirmed")


def check_figures(fleet, stock, transit=0, losses=0):
    """Compares the hub's figures at `north` with the arguments. No early receipt may remain."""
    hub, routes = fleet.hub, ("handoffs", "losses", "early-receipts")
    row = hub.get_stock_row("north", "rice")
    actual = {"stock": row["quantity"]} | {
        route: sum(item["quantity"] for item in hub.list_items(route)) for route in routes
    }
    expected = {"stock": stock} | dict(zip(routes, (transit, losses, 0)))
    context = f"needs_recount: {row.get('needs_recount', False)}, conflicts: {len(hub.list_items('conflicts'))}"
    fleet.check_condition(actual == expected, f"expected {expected}, got {actual}; {context}")
