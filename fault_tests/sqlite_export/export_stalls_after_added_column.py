"""`kumo export sqlite --follow` must keep the file current after a user has added a column to one of its tables.

The control adds that column before the command starts, which the export supports.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import query_export, start_export_follower, wait_for_export

ADD_COLUMN = "ALTER TABLE stock ADD COLUMN unit_price INTEGER"


def run_test(root):
    hub = start_hub(root)
    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 40}
    database_path = root / "export.db"
    hub.run_command("export", "sqlite", str(database_path))
    if IS_CONTROL:
        query_export(database_path, ADD_COLUMN)
    hub.write_operation(operation, wait="confirmed")
    start_export_follower(hub, database_path)
    if not wait_for_export(hub, database_path):
        raise TimeoutError("the first update did not finish")
    if not IS_CONTROL:
        query_export(database_path, ADD_COLUMN)
    hub.write_operation(operation, wait="confirmed")
    if wait_for_export(hub, database_path, timeout=30):
        return []
    last_line = database_path.with_suffix(".log").read_text().splitlines()[-1]
    return [f"after 30 s the file has {query_export(database_path, 'SELECT quantity FROM stock')}, not 80: {last_line}"]


run_scenario(run_test)
