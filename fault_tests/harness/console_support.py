"""Adds the comparison of SQLite exports to the nodes of `files_support`."""

import contextlib
import sqlite3
from collections import Counter

from fault_tests.harness.files_support import *


def read_export(path):
    """Returns the multiset of rows in the export at `path`, each prefixed by its table."""
    with contextlib.closing(sqlite3.connect(path)) as database:
        tables = ("movements", "stock", "items")
        return Counter((table, *row) for table in tables for row in database.execute(f"SELECT * FROM {table}"))


def compare_exports(node, path):
    """Updates the export at `path`, and returns its differences from a new export of the same confirmed length."""
    new_path = path.with_name("new.sqlite")
    while True:
        new_path.unlink(missing_ok=True)
        outputs = {node.run_command("export", "sqlite", file).stdout for file in (path, new_path)}
        if len(outputs) == 1:
            break
    updated_rows, new_rows = read_export(path), read_export(new_path)
    return [f"stale row {row}" for row in updated_rows - new_rows] + [
        f"missing row {row}" for row in new_rows - updated_rows
    ]
