"""H10, O8, O16: pruned checkpoints are a 410 `pruned`; 507 `storage_failed` means a full disk or stopped writes.

A device returns through a snapshot, and exports a bundle for a site that is further behind.
With --control, the bundle is exported on a hub.
"""

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def export_pruned_checkpoints(root):
    with Cluster(root, 3, 1, 1) as cluster:
        hub, device = cluster.hubs[0], cluster.devices[0]
        cluster.run_command("stop", device)
        for batch_index in range(14):
            hub.write_operations(
                [
                    {"type": "kv.put", "key": f"key-{index % 10}", "value": hash((batch_index, index)) % 10**9}
                    for index in range(10000)
                ],
                wait="confirmed",
            )
        wait_until(
            lambda: all(node.get_status()["snapshot_length"] > 130000 for node in cluster.hubs),
            "a snapshot on every hub",
        )
        cluster.run_command("start", device)
        wait_until(
            lambda: (
                (status := device.get_status())["counters"]["snapshot_jumps"] and status["confirmed_length"] > 140000
            ),
            "a fast-forward",
        )
        status, content, _ = (hub if IS_CONTROL else device).send_raw_request("GET", "/v1/bundle?from_checkpoint=2")
        print(
            "export:",
            status,
            content[:200] if status != 200 else f"{len(content)} bytes",
            "\nproblems:",
            device.get_status()["problems"],
        )
        return status >= 500


run_scenario(export_pruned_checkpoints)
