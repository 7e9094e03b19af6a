"""P3, P4: a camp's write does not wait for a backlog that the camp only relays.

A truck with a backlog of two minutes at 50 kbit/s joins the camp's network. The next writes of the relay and of its
neighbor must be confirmed before that backlog is. With `--control`, the truck has no backlog, and writes after them.
"""

import os
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition, run_scenario
from fault_tests.harness.waiting import wait_until

REQUEST_COUNT, REQUEST_LINES = 50, 100
# The arrival may change the relay. During that gap, only entries that are over 15 s old count as a returning backlog.
MIN_BACKLOG_AGE_SECONDS = 17


def is_relay(cluster, device):
    return any(peer["name"] == cluster.hub.name for peer in device.get_status()["peers"])


def count_peers(node):
    return len(node.get_status()["peers"])


def write_values(node, count):
    operations = [{"type": "kv.put", "key": "photo", "value": os.urandom(150).hex()} for _ in range(count)]
    return node.write_operations(operations)[-1]["id"]


def check_camp_writes(root):
    with Cluster(root, 1, 1, 3, "--links", "field", "--uplink", "up_kbit=50,rtt_ms=100,loss_percent=0") as cluster:
        truck, *camp = sorted(cluster.devices, key=lambda device: is_relay(cluster, device))
        # The first uplink was opened before its shaping, and has the send window of a LAN.
        cluster.isolate_nodes(truck, cluster.hub)
        entry_ids = [write_values(truck, 1 if IS_CONTROL else REQUEST_LINES) for _ in range(REQUEST_COUNT)]
        written_at = time.monotonic()
        for node in (truck, cluster.hub):
            wait_until(lambda node=node: not node.get_status()["peers"], f"the end of the links of {node}", 120)
        wait_until(lambda: all(count_peers(device) == 1 for device in camp), "the camp's own link alone", 120)
        cluster.isolate_nodes(truck)
        wait_until(lambda: all(device.get_status()["quorum"] for device in camp), "the camp's quorum", 120)
        wait_until(lambda: time.monotonic() > written_at + MIN_BACKLOG_AGE_SECONDS, "the backlog's age", 60)
        cluster.isolate_nodes()
        wait_until(lambda: cluster.hub.is_confirmed(entry_ids[0]), "the start of the upload", 120)
        writes = {device.name: device.put_value("claim", device.name)["id"] for device in camp}
        wait_until(lambda: all(map(cluster.hub.is_confirmed, writes.values())), "the camp's writes", 300)
        if IS_CONTROL:
            entry_ids.append(write_values(truck, 1))
        end = cluster.hub.find_receipt(entry_ids[-1])
        for name, entry_id in writes.items():
            position = cluster.hub.find_receipt(entry_id)["position"]
            check_condition(
                end.get("status") != "confirmed" or position < end["position"],
                f"the write of {name} has the position {position}, and must precede the backlog's end at {end.get('position')}",
            )


run_scenario(check_camp_writes)
