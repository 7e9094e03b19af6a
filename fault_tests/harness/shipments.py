"""Dispatches, receipts, amendments and losses, by default of rice from `depot` to `north`."""

from fault_tests.harness.operations import build_stock
from fault_tests.harness.scenario import check_condition

ROUTE = {"from": "depot", "to": "north", "item": "rice"}

ACKNOWLEDGMENT = {"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": 5}


def dispatch_rice(hub, shipment, quantity):
    hub.write_confirmed(build_stock("receive", "depot", "rice", quantity))
    lines = [{"item": "rice", "quantity": quantity}]
    hub.write_confirmed(
        {"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}
    )


def receive_rice(node, shipment, expected, quantity):
    route = {"shipment": shipment, "from": "depot", "to": "north", "site": "north"}
    lines = [{"item": "rice", "expected": expected, "quantity": quantity}]
    return node.write_operation({"type": "shipment.receive", **route, "lines": lines})


def acknowledge_loss(node, quantity):
    return node.write_operation({"type": "loss.acknowledge", "site": "north", "item": "rice", "quantity": quantity})


def sum_losses(node):
    return sum(row["quantity"] for row in node.list_items("/v1/losses"))


def dispatch_stock(node, shipment, quantity):
    """Returns the receipt of a dispatch of `quantity` units of rice, which the depot must have."""
    lines = [{"item": "rice", "quantity": quantity}]
    return node.write_operation(
        {"type": "shipment.dispatch", "shipment": shipment, "from": "depot", "to": "north", "lines": lines}
    )


def start_shipment(node, quantity, shipment=None):
    """Stocks the depot with 1,000 units and dispatches `quantity`. Returns the shipment's name and the receipt."""
    node.write_operation(build_stock("receive", "depot", "rice", 1000))
    shipment = shipment or node.call_api("POST", "/v1/shipment-codes")["shipment"]
    return shipment, dispatch_stock(node, shipment, quantity)


def amend_entry(node, receipt, quantity, **fields):
    """Saves the draft that `kumo amend` and the console use."""
    draft = node.call_api("POST", "/v1/drafts/amendment", {"id": receipt["id"], "quantity": quantity, **fields})
    return node.write_operation(draft["operation"])


def check_figures(fleet, stock, transit=0, losses=0):
    """Compares the hub's figures at `north` with the arguments. No early receipt may remain."""
    hub, routes = fleet.hub, ("handoffs", "losses", "early-receipts")
    row = hub.get_stock_row("north", "rice")
    actual = {"stock": row["quantity"]} | {
        route: sum(item["quantity"] for item in hub.list_items(f"/v1/{route}")) for route in routes
    }
    expected = {"stock": stock} | dict(zip(routes, (transit, losses, 0)))
    context = f"needs_recount: {row.get('needs_recount', False)}, conflicts: {len(hub.list_items('/v1/conflicts'))}"
    check_condition(actual == expected, f"expected {expected}, got {actual}; {context}")


def offer_rice(node, handoff, quantity):
    return node.write_operation({"type": "handoff.offer", "handoff": handoff, **ROUTE, "quantity": quantity})


def accept_rice(node, handoff, quantity):
    return node.write_operation({"type": "handoff.accept", "handoff": handoff, **ROUTE, "quantity": quantity})


def send_waybill(node, quantities, **fields):
    """Dispatches `quantities` by item. Returns the receipt and the text of the printed codes."""
    shipment = node.call_api("POST", "/v1/shipment-codes")["shipment"]
    lines = [{"item": item, "quantity": quantity} for item, quantity in quantities.items()]
    route = {"shipment": shipment, "from": "depot", "to": "north"}
    receipt = node.write_operation({"type": "shipment.dispatch", **route, "lines": lines, **fields})
    return receipt, " ".join(node.get_json("/v1/waybill", shipment=shipment)["codes"])


def receive_waybill(node, codes, quantities, is_partial=False):
    """Saves what the console does after a scan of `codes`, if `quantities` have arrived."""
    operation = node.call_api("POST", "/v1/drafts/receipt", codes.encode())["operation"]
    for line in operation["lines"]:
        line["quantity"] = quantities[line["item"]]
        line["expected"] = min(line["expected"], line["quantity"]) if is_partial else line["expected"]
    return node.write_operation(operation)


def return_shipment(node):
    """Saves what **Return** does in the row of the only open shipment."""
    [shipment] = node.list_items("/v1/shipments")
    route = {name: shipment[name] for name in ("shipment", "from", "to")}
    lines = [{**line, "expected": line["quantity"]} for line in shipment["lines"]]
    return node.write_operation({"type": "shipment.receive", **route, "site": shipment["from"], "lines": lines})


def book_loss(hub, quantity):
    route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "north"}
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": 20}]})
    line = {"item": "rice", "expected": 20, "quantity": 20 - quantity}
    return hub.write_confirmed({"type": "shipment.receive", **route, "site": "north", "lines": [line]})


def deliver_rice(node, shipment, sent_quantity, received_quantity):
    """Confirms a dispatch from `depot` and its receipt at `north`. Returns their ids."""
    route = {"shipment": shipment, "from": "depot", "to": "north"}
    receipt_line = {"item": "rice", "expected": sent_quantity, "quantity": received_quantity}
    operations = [
        {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": sent_quantity},
        {"type": "shipment.dispatch", **route, "lines": [{"item": "rice", "quantity": sent_quantity}]},
        {"type": "shipment.receive", **route, "site": "north", "lines": [receipt_line]},
    ]
    return [node.write_operation(operation, wait="confirmed")["id"] for operation in operations][1:]
