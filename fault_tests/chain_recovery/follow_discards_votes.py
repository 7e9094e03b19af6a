"""BR2, G5, O14, O20: repeating `recover follow` on a hub must not change a confirmed prefix. No disk is lost or restored.

Trigger: `kumo recover follow` runs on a stopped hub that has the peer's chain already. While it downloads the history,
the third hub is down, and a write is confirmed. Then the first hub goes down, and the other two start.
The hub has a `durable_marker_directory`. With `--trust-disk` it has none, and the operator trusts its intact disk.
Control: the hub runs `kumo serve` instead of `recover follow` during that time.
"""

import sys
import tempfile
import time

from fault_tests.harness.aging import wait_for_snapshot, write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.waiting import poll_until


def check_confirmed_prefix(root, marker_directory):
    first, second, follower = hubs = start_hubs(root, 3)
    if "--trust-disk" not in sys.argv:
        follower.add_setting(f'durable_marker_directory = "{marker_directory}"')
        follower.stop_process().start_process().wait_until_ready()
    change_stock(first.wait_until_ready(), "stock.receive", 100)
    write_filler_entries(first, 70_000, value_bytes=400, key_count=100)
    wait_for_snapshot(hubs, 65_536)
    wait_until_synchronized(hubs)
    if not IS_CONTROL:
        proxy = Proxy(first.peer_port, 1_000_000, site=first.site)
        command = follower.stop_process().spawn_command("recover", "follow", "--peer", proxy.address, "--yes")
    time.sleep(10)
    second.stop_process()
    path = "/v1/operations?wait=confirmed&timeout_ms=15000"
    receipt = first.send_request(
        "POST", path, {"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": 100}
    )[1]
    log_step("first issue:", receipt)
    if not IS_CONTROL:
        proxy.bytes_per_second = None
        log_step("recover follow:", command.communicate(timeout=90)[0].strip())
    if receipt["status"] != "confirmed":
        return []
    stop_nodes(hubs)
    second.start_process()
    follower.start_process()
    log_step(follower.describe_status())
    if "--trust-disk" in sys.argv:
        follower.run_command("confirmer", "trust-disk", check=False)
    poll_until(lambda: second.get_status()["quorum"], 15)
    time.sleep(1)
    log_step(
        "second issue:",
        second.send_request("POST", path, {"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": 100}),
    )
    items = second.get_json(f"/v1/history?view=confirmed&from={receipt['position']}&limit=1")["items"]
    if items and items[0]["id"] != receipt["id"]:
        first.start_process()
        time.sleep(3)
        log_step(first.describe_status())
        return [
            f"confirmed position {receipt['position']} has {receipt['id']} on {first.name} and {items[0]['id']} on {second.name}"
        ]
    return []


def run_with_marker_directory(root):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as marker_directory:
        return check_confirmed_prefix(root, marker_directory)


run_scenario(run_with_marker_directory)
