"""G37: a device prunes old history, so its disk does not grow with the fleet's history.

A device at a site with no link follows "A site with no link" of docs/operations.md, and imports 12 bundles with
100,000 entries each. The view keeps 100 rows. With --control, the device has a link instead.
"""

import os
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until


def measure_megabytes(node):
    return round(sum(path.stat().st_size for path in (node.directory / "data/history").iterdir()) / 1e6, 1)


def check_pruning(cluster):
    hub, device = cluster.create_node("hub-0"), cluster.create_node("tablet")
    cluster.start_database(hub, {device: ("writer",)})
    if not IS_CONTROL:
        cluster.network.partition_nodes([device], [hub])
    for round_index in range(12):
        for _ in range(10):
            operations = [
                {"type": "kv.put", "key": f"key-{index % 100}", "value": os.urandom(12).hex()} for index in range(10000)
            ]
            hub.send_operations(operations, wait="confirmed")
        time.sleep(1.5)  # The hub builds a snapshot after 1 s.
        if not IS_CONTROL:
            device.import_bundle(
                hub.send_request("GET", f"/v1/bundle?from_checkpoint={device.get_status()['checkpoint_count']}")[1]
            )
        wait_until(lambda: device.get_status()["confirmed_length"] > 100000 * (round_index + 1), "the device's view")
    is_pruned = poll_until(lambda: device.send_request("GET", "/v1/history?from=0&limit=1")[0] == 410, 30, 1)
    print(f"history: {measure_megabytes(device)} MB on the device, {measure_megabytes(hub)} MB on the hub")
    return (
        []
        if is_pruned
        else ["the device still stores position 0 of 1,200,000; expected about the last 100,000 entries"]
    )


run_mesh_scenario(check_pruning)
