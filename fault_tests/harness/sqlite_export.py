"""Runs and reads `kumo export sqlite`."""

import contextlib
import sqlite3
import subprocess
from collections import Counter

from fault_tests.harness.scenario import kill_at_exit
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def start_export_follower(node, database_path, *arguments):
    """Starts `kumo export sqlite --follow`. Its output goes to `database_path` with the suffix `.log`."""
    with open(database_path.with_suffix(".log"), "a") as log:
        process = subprocess.Popen(
            [node.binary, "export", "sqlite", database_path, "--follow", *arguments],
            stdout=log,
            stderr=log,
            env=node.build_environment(),
        )
    kill_at_exit(process)
    return process


def query_export(database_path, statement):
    with contextlib.closing(sqlite3.connect(f"file:{database_path}?mode=rw", uri=True, timeout=30)) as database:
        return database.execute(statement).fetchall()


def get_exported_length(database_path):
    try:
        return next(iter(query_export(database_path, "SELECT confirmed_length FROM export_state")), [None])[0]
    except sqlite3.OperationalError:
        return None


def wait_for_export(node, database_path, timeout=30):
    """Returns whether the export reaches the confirmed length of `node` within `timeout` seconds."""
    try:
        return wait_until(
            lambda: get_exported_length(database_path) == node.get_json("/v1/sites")["confirmed_length"],
            "the export",
            timeout,
            ignore=CONNECTION_ERRORS,
        )
    except TimeoutError:
        return False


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
