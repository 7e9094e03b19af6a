"""`kumo export sqlite` must keep updating a table to which the user has added a column (C10).

The column is generated, or is NOT NULL with a default. --control adds plain columns.
"""

import contextlib
import sqlite3

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    for index, definition in enumerate(["available AS (quantity - reserved)", "is_checked NOT NULL DEFAULT 0"]):
        path = fleet.root / f"export-{index}.db"
        hub.run_command("export", "sqlite", str(path))
        with contextlib.closing(sqlite3.connect(path)) as database:
            database.execute(f"ALTER TABLE stock ADD COLUMN {definition.split()[0] if IS_CONTROL else definition}")
        hub.write_confirmed(build_stock("receive", "north", "rice", 40))
        result = hub.run_command("export", "sqlite", str(path), check=False)
        check_condition(result.returncode == 0, f"the update after adding `{definition}`: {result.stderr.strip()}")


run_fleet_scenario(run_test)
