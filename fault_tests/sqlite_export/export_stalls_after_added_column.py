"""`kumo export sqlite --follow` must keep the file current after a user has added a column to one of its tables.

The control adds that column before the command starts, which the export supports.
"""

from fault_tests.harness.connectors_support import *

ADD_COLUMN = "ALTER TABLE stock ADD COLUMN unit_price INTEGER"


def run_test(root, is_control):
    hub = start_hub(root)
    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40}
    database_path = root / "export.db"
    hub.run_command("export", "sqlite", str(database_path))
    if is_control:
        query_export(database_path, ADD_COLUMN)
    hub.write_operation(operation, wait="confirmed")
    start_export_follower(hub, database_path)
    if not wait_for_export(hub, database_path):
        raise TimeoutError("the first update did not finish")
    if not is_control:
        query_export(database_path, ADD_COLUMN)
    hub.write_operation(operation, wait="confirmed")
    if wait_for_export(hub, database_path, timeout=30):
        return []
    last_line = database_path.with_suffix(".log").read_text().splitlines()[-1]
    return [f"after 30 s the file has {query_export(database_path, 'SELECT quantity FROM stock')}, not 80: {last_line}"]


run_scenario(run_test)
