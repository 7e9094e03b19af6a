"""Short forms of common reads and writes of stock."""

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_date, format_time
from fault_tests.harness.operations import build_stock


def get_stock(node, site):
    """Returns {(item, lot): (quantity, needs_recount)} for the rows of `site`."""
    return {
        (row["item"], row["lot"]): (row["quantity"], row.get("needs_recount", False))
        for row in node.list_items("/v1/stock", site=site)
    }


def receive_lot(fleet, lot, remaining_days):
    """Receives 100 units of insulin at `north` that expire in `remaining_days`."""
    expires_on = format_time(fleet.read_time() + remaining_days * DAY_SECONDS)[:10]
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100, lot=lot))
    fleet.hub.write_confirmed({"type": "lot.set", "item": "insulin", "lot": lot, "expires_on": expires_on})


def read_report_line(fleet, item):
    """Returns the line of `item` at `north` in the report from an hour ago until tomorrow."""
    period = {"from": format_time(fleet.read_time() - HOUR_SECONDS), "to": format_time(fleet.read_time() + DAY_SECONDS)}
    lines = fleet.hub.get_json("/v1/reports/period", site="north", **period)["items"]
    return next(line for line in lines if line["item"] == item)


def receive_dated_lot(node, item, lot, quantity, expires_in_days):
    node.write_confirmed({"type": "lot.set", "item": item, "lot": lot, "expires_on": format_date(expires_in_days)})
    node.write_confirmed(build_stock("receive", "north", item, quantity, lot=lot))


def change_stock(node, operation_type, quantity, wait=True):
    operation = {"type": operation_type, "site": "depot", "item": "insulin", "quantity": quantity}
    return node.write_operation(operation, **({"wait": "confirmed", "timeout_ms": 40000} if wait else {}))


def read_quantities(node):
    """Returns the quantity of each stock row by (site, item, lot)."""
    return {(row["site"], row["item"], row["lot"]): row["quantity"] for row in node.list_items("/v1/stock")}


def read_expiry_dates(node):
    """Returns the expiry date of each lot by (item, lot)."""
    return {(row["item"], row["lot"]): row["expires_on"] for row in node.list_items("/v1/lots")}


def get_confirmed_stock(node, site, item, lot=""):
    """Returns (quantity, needs_recount)."""
    row = node.get_stock_row(site, item, lot, view="confirmed")
    return row["quantity"], bool(row.get("needs_recount"))
