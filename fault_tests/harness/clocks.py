"""Times, dates and simulated clocks."""

import time
from datetime import datetime

MINUTE_SECONDS, HOUR_SECONDS, DAY_SECONDS = 60, 3600, 86_400


def format_time(unix_seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_seconds))


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def format_date(offset_days):
    """Returns the UTC date `offset_days` from now."""
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + offset_days * DAY_SECONDS))


def advance_clocks(nodes, seconds):
    for node in nodes:
        node.call_api("PUT", "/v1/clock", {"advance_seconds": seconds})


def restart_with_clock_offset(node, offset_seconds):
    node.stop_process()
    node.start_process(f"--clock-offset-seconds={offset_seconds}")


def add_hubs(fleet, hub_count):
    """Adds confirmers until `fleet` has `hub_count`, and returns the added ones."""
    hubs = []
    for index in range(2, hub_count + 1):
        hub = fleet.create_node(f"hub-{index}")
        hub.initialize(fleet.hub, "--peer", f"hub=127.0.0.1:{fleet.hub.peer_port}")
        hub.start_process()
        fleet.hub.run_command("member", "add", hub.public_key, "--name", hub.name, "--role=confirmer", "--role=writer")
        hubs.append(hub)
    return hubs
