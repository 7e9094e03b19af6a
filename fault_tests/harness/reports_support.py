"""The fleet of `rights_support`, with simulated elapsed time, for the tests of the clock correction and of reports."""

import time

from fault_tests.harness.rights_support import *

HOUR_SECONDS = 3600
DAY_SECONDS = 24 * HOUR_SECONDS
RECONCILIATION_TIMEOUT_SECONDS = 20


def format_time(unix_seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_seconds))


def add_hubs(fleet, hub_count):
    """Adds confirmers until `fleet` has `hub_count`, and returns the added ones."""
    hubs = []
    for index in range(2, hub_count + 1):
        hub = fleet.create_node(f"hub-{index}")
        hub.initialize("--database", fleet.hub.database_id, "--peer", f"hub=127.0.0.1:{fleet.hub.peer_port}")
        hub.start_process()
        fleet.hub.run_command("member", "add", hub.public_key, "--name", hub.name, "--role=confirmer", "--role=writer")
        hubs.append(hub)
    return hubs


def advance_clocks(fleet, seconds):
    """Adds `seconds` to the wall clock and the boot clock of each running node. Stopped nodes miss that time."""
    for node in fleet.nodes:
        if node.process and node.process.poll() is None:
            node.send_request("PUT", "/v1/clock", {"advance_seconds": seconds})
    fleet.advanced_seconds = getattr(fleet, "advanced_seconds", 0) + seconds


def get_true_time(fleet):
    """Returns the simulated time in Unix seconds."""
    return time.time() + getattr(fleet, "advanced_seconds", 0)


def restart_with_clock_offset(node, offset_seconds):
    node.stop_process()
    node.start_process(f"--clock-offset-seconds={offset_seconds}")


def check_stock(fleet, site, item, shelf_quantity):
    """G20: after reconciliation, the hub's row equals `shelf_quantity`, has `needs_recount`, or has a conflict."""
    fleet.hub.wait_for_confirmation()

    def get_row():
        return fleet.hub.get_stock_row(site, item, view="confirmed")

    print("before reconciliation:", get_row())
    poll_until(lambda: not get_row().get("needs_recount"), RECONCILIATION_TIMEOUT_SECONDS)
    row, conflicts = get_row(), fleet.hub.list_items("conflicts", site=site)
    for line in fleet.hub.list_items("stock-card", site=site, item=item):
        print("card:", {field: line.get(field) for field in ("type", "time", "change", "balance")})
    fleet.check_condition(
        row["quantity"] == shelf_quantity or row.get("needs_recount") or conflicts,
        f"quantity={row['quantity']}, shelf={shelf_quantity}, needs_recount={row.get('needs_recount')}, "
        f"conflicts={len(conflicts)}",
    )
