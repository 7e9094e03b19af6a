"""A SQLite export that is updated after the raise to rules 5 must equal a new export of the same view.

Trigger: the file was first exported before the raise, which flags a row that has a conflict. --control first exports after it.
"""

import contextlib
import sqlite3

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.upgrades import raise_rules, upgrade_hubs
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def read_table(path, table):
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.row_factory = sqlite3.Row
        return sorted((dict(row) for row in database.execute(f"SELECT * FROM {table}")), key=str)


def run_test(root):
    old_binary = OLD_BINARIES["0.2.0"]
    hubs = start_hubs(root, 1, old_binary)
    hub, device = hubs[0], start_device(root, "tablet", hubs, binary=old_binary)
    change_stock(hub, "stock.receive", 50)
    wait_until_synchronized([hub, device])
    change_stock(
        device.stop_process().start_offline().wait_until_ready(needs_quorum=False), "stock.issue", 40, wait=False
    )
    change_stock(hub, "stock.issue", 30)
    device.stop_process().start_process(peers=hubs)
    wait_until(
        lambda: hub.list_items("/v1/conflicts?view=confirmed", limit=10000), "the conflict", ignore=CONNECTION_ERRORS
    )
    change_stock(hub, "stock.receive", 100)
    device.stop_process()
    upgrade_hubs(hubs)

    updated_path, new_path = root / "updated.db", root / "new.db"
    if not IS_CONTROL:
        hub.run_command("export", "sqlite", updated_path)
    raise_rules(hubs)

    def export_both():
        for path in updated_path, new_path:
            hub.run_command("export", "sqlite", path)
        return read_table(updated_path, "export_state") == read_table(new_path, "export_state")

    wait_until(export_both, "two exports of one view")
    log_step("the node's view:", hub.list_items("/v1/stock?view=confirmed", limit=10000))
    return [
        f"table {table} of the updated file has {read_table(updated_path, table)}, and that of a new file {read_table(new_path, table)}"
        for table in ["stock", "movements"]
        if read_table(updated_path, table) != read_table(new_path, table)
    ]


run_scenario(run_test)
