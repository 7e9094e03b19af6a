"""BR2, BR4, G5, L1, L30, O3: all nodes give a confirmed entry the same outcome, and show the same view, also across an upgrade.

A conflict is resolved during a rolling upgrade from 0.1.0, when one of three hubs is upgraded. An offline device resolves it
too. All nodes and the rules are then upgraded, the device returns, and the row is counted. Every node stops cleanly.
With --wipe, the conflict is resolved before the upgrade, and one upgraded hub then gets an empty disk.
With --control, all hubs are upgraded first, so every node applies the confirmed resolution with the same release.
"""

import os
import shutil
import signal
import sys
import time

from fault_tests.harness.cluster import Cluster, list_items_or_error
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def upgrade_around_resolution(root):
    uses_wipe = "--wipe" in sys.argv and not IS_CONTROL
    with Cluster(root, 3, 1, 1, "--rules-version", "1", "--node-binary", OLD_BINARIES["0.1.0"]) as cluster:
        admin, first_upgraded_hub, device, row = (
            cluster.hubs[0],
            cluster.hubs[1],
            cluster.devices[0],
            {"site": "camp", "item": "insulin"},
        )

        def upgrade_node(node, is_wiped=False):
            os.kill(node.get_process_id(), signal.SIGTERM)
            wait_until(lambda: not node.get_process_id(), f"{node.name} to stop")
            if is_wiped:
                shutil.rmtree(node.directory / "data")
            cluster.run_command("start", node, "--node-binary", cluster.binary)
            wait_until(
                lambda: (status := node.get_status())["state"] == "ready" and status["confirmer_state"] != "recovering",
                f"{node.name} to be ready",
            )

        def write_confirmed(node, operation):
            receipt = node.write_operation(operation, wait="confirmed")
            for hub in cluster.hubs:
                hub.get_body(f"/v1/digest?min_confirmed_length={receipt['position'] + 1}")
            return receipt

        def wait_for_receipt(node, receipt):
            return node.get_body(f"/v1/operations/{receipt['id']}?wait=confirmed")

        wait_for_receipt(device, write_confirmed(admin, {"type": "stock.receive", **row, "quantity": 1}))
        cluster.run_command("partition", [device])
        conflict = device.write_operation({"type": "stock.issue", **row, "quantity": 1})
        write_confirmed(admin, {"type": "stock.issue", **row, "quantity": 1})
        cluster.run_command("heal")
        if any(wait_for_receipt(node, conflict)["reason"] != "insufficient_stock" for node in cluster.nodes):
            raise RuntimeError("the device's issue was not rejected as insufficient_stock")

        resolution = {"type": "conflict.resolve", "id": conflict["id"]}
        cluster.run_command("partition", [device])
        offline_resolution = device.write_operation(resolution)
        for hub in cluster.hubs if IS_CONTROL else [] if uses_wipe else [first_upgraded_hub]:
            upgrade_node(hub)
        write_confirmed(admin, resolution)
        time.sleep(1.5)
        for node in cluster.nodes:
            upgrade_node(node)
        if uses_wipe:
            upgrade_node(first_upgraded_hub, is_wiped=True)
        wait_until(lambda: admin.send_request("POST", "/v1/rules/upgrade")[0] in (200, 400), "the rules upgrade")

        write_confirmed(admin, {"type": "stock.receive", **row, "quantity": 10})
        write_confirmed(admin, {"type": "stock.reserve", "reservation": "clinic", **row, "quantity": 10})
        cluster.run_command("heal")
        wait_for_receipt(first_upgraded_hub, offline_resolution)
        count = first_upgraded_hub.write_operation(
            {"type": "stock.count", **row, "counted": 4}, precheck="false", wait="confirmed"
        )
        time.sleep(10)

        states = []
        for node in cluster.nodes:
            receipt, digest = wait_for_receipt(node, count), node.get_body("/v1/digest?view=confirmed")
            states.append(
                {
                    "count": [receipt[field] for field in ("status", "position", "outcome", "reason")],
                    "stock": list_items_or_error(node, "/v1/stock?view=confirmed"),
                    "confirmed_length": digest["confirmed_length"],
                    "order_hash": digest["order_hash"][:8],
                    "view_hash": digest["view_hash"][:8],
                }
            )
            print(node.name, states[-1], "problems:", node.get_status()["problems"])
        if len({state["order_hash"] for state in states}) > 1:
            raise RuntimeError("the nodes have not reached one order_hash")
        return any(state != states[0] for state in states)


run_scenario(upgrade_around_resolution)
