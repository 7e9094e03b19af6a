"""A device is killed in a deep reorder and loses `data/overlay-segments`. Its latest view then counts stock twice (BR4, G5, G9).

`--control` kills it at the same point, and deletes nothing.
"""

import collections
import shutil
import signal
import time

from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

ITEM_COUNT, REQUEST_LINES, LATE_INDEX = 240_000, 5000, 160_000
SAMPLE_ITEM = "item-100000"


def check_stock(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub], site="camp")
    peer = start_proxied_device(root, "peer", [hub], site="camp", other_peers=[device])
    device.wait_for_confirmed_length(hub.get_status()["confirmed_length"])
    hub.stop_process()
    peer.set_connected(False)
    for start in range(0, ITEM_COUNT, REQUEST_LINES):  # The notes make the overlay spill after fewer entries.
        if start == LATE_INDEX:
            time.sleep(1.1)
            peer.send_value("late")
            time.sleep(1.1)
        operations = [
            {"type": "stock.receive", "site": "camp", "item": f"item-{index:06}", "quantity": 1, "note": "n" * 1000}
            for index in range(start, start + REQUEST_LINES)
        ]
        assert device.send_operations(operations)[0] == 200
    time.sleep(6)

    segment_directory = device.data_directory / "overlay-segments"
    paths, deadline = list(segment_directory.iterdir()), time.monotonic() + 60
    peer.set_connected(True)
    while all(path.exists() for path in paths):
        assert time.monotonic() < deadline, "the late write undid no spilled segment"
        time.sleep(0.0005)
    device.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        shutil.rmtree(segment_directory)
    device.start_process().wait_until_ready(needs_quorum=False)

    get_digest = lambda node: node.send_request("GET", "/v1/digest")[1]
    wait_until(lambda: get_digest(device)["heads_hash"] == get_digest(peer)["heads_hash"], "equal heads_hash")
    quantities = [
        collections.Counter(row["quantity"] for row in node.list_items("/v1/stock?site=camp", limit=10000))
        for node in (device, peer)
    ]
    print(f"{get_digest(device)}\n{get_digest(peer)}\n{device.describe_status()}")
    violations = []
    if quantities != [{1: ITEM_COUNT}] * 2:
        violations.append(
            f"BR4: each item was received once; rows by quantity are {quantities[0]}, and {quantities[1]} on the peer"
        )

    peer.stop_process()
    hub.start_process()
    confirmed_quantities, deadline = {}, time.monotonic() + 25
    while time.monotonic() < deadline:
        body = device.send_request("GET", f"/v1/stock?site=camp&item={SAMPLE_ITEM}&view=confirmed")[1]
        for row in body.get("items", []):
            confirmed_quantities.setdefault(row["quantity"], body["confirmed_length"])
        time.sleep(0.01)
    print(f"first confirmed_length by confirmed quantity: {confirmed_quantities}\n{device.describe_status()}")
    if set(confirmed_quantities) - {1}:
        violations.append(
            f"G5: the confirmed view showed the quantities {list(confirmed_quantities)} for {SAMPLE_ITEM}, expected 1"
        )
    return violations


run_scenario(check_stock)
