"""An update of a SQLite export must equal the node's stock, whatever JSON a `kv.put` stores.

The value is an order form whose lines have the members `site` and `item`. The control uses other member names.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import query_export, start_export_follower, wait_for_export


def run_test(root):
    hub = start_hub(root)
    hub.write_operations(
        [{"type": "stock.receive", "site": site, "item": "rice", "quantity": 40} for site in ("north", "south")],
        wait="confirmed",
    )
    database_path = root / "export.db"
    start_export_follower(hub, database_path)
    if not wait_for_export(hub, database_path):
        raise TimeoutError("the first export did not finish")
    site_member = "camp" if IS_CONTROL else "site"
    order_lines = [
        {site_member: "", "item": "rice", "quantity": 5},
        {site_member: "north ", "item": "rice", "quantity": 2},
    ]
    for operation in [
        {"type": "kv.put", "key": "orders/draft", "value": order_lines},
        {"type": "stock.issue", "site": "north", "item": "rice", "quantity": 10},
    ]:
        hub.write_operation(operation, wait="confirmed")
        if not wait_for_export(hub, database_path):
            return ["the export did not reach the node's confirmed length"]
    expected_stock = sorted((row["site"], row["item"], row["quantity"]) for row in hub.list_items("/v1/stock"))
    expected_movements = sorted((row["site"], row["item"], row["change"]) for row in hub.list_items("/v1/movements"))
    stock = sorted(query_export(database_path, "SELECT site, item, quantity FROM stock"))
    movements = sorted(query_export(database_path, "SELECT site, item, change FROM movements"))
    return [
        f"table {table} has {rows}; expected {expected_rows}"
        for table, rows, expected_rows in [
            ("stock", stock, expected_stock),
            ("movements", movements, expected_movements),
        ]
        if rows != expected_rows
    ]


run_scenario(run_test)
