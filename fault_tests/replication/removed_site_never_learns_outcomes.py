"""If a site's 20 tablets are removed while offline, only 17 learn of it and of their writes' outcomes (G24, O19)."""

import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB = "hub-00"
DEVICE_COUNT = 20
MAX_STALL_SECONDS = 80


def check_outcomes(root):
    device_count = 12 if IS_CONTROL else DEVICE_COUNT
    with Cluster(root, 1, 1, device_count, "--links", "lan") as cluster:
        devices = [node.name for node in cluster.devices]
        cluster.run_command("partition", ",".join(devices))
        entry_ids = {
            name: cluster[name].write_operation({"type": "kv.put", "key": name, "value": 1})["id"] for name in devices
        }
        for name in devices:
            if cluster[HUB].send_request("DELETE", f"/v1/members/{name}")[0] != 200:
                raise RuntimeError(f"the removal of {name} failed")
        time.sleep(5)
        cluster.run_command("heal")
        waiting, progress_at = devices, time.monotonic()
        while waiting and time.monotonic() < progress_at + MAX_STALL_SECONDS:
            time.sleep(1)
            remaining = [name for name in waiting if not cluster[name].is_confirmed(entry_ids[name])]
            if remaining != waiting:
                waiting, progress_at = remaining, time.monotonic()
        return [
            f"after {MAX_STALL_SECONDS} s without progress, a write is tentative on {cluster[name].describe_status()}"
            for name in waiting
        ]


if __name__ == "__main__":
    run_scenario(check_outcomes)
