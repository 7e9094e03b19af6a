"""On a fast, lossy QUIC uplink, the hub silently drops a part of a removed device's upload, which then stalls for a minute at a time (G24, N10)."""

import base64
import os
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB, DEVICE = "hub-00", "device-0000"
ENTRY_COUNT = 700
MAX_STALL_SECONDS = 40


def check_upload(root):
    with Cluster(root, 1, 1, 1, "--links", "starlink", "--uplink", "rtt_ms=100,kbit=50000,loss_percent=8") as cluster:
        cluster.run_command("partition", DEVICE)
        values = [base64.b64encode(os.urandom(15_000)).decode() for _ in range(ENTRY_COUNT)]
        receipts = cluster[DEVICE].write_operations(
            [{"type": "kv.put", "key": f"key-{index}", "value": value} for index, value in enumerate(values)],
            timeout=180,
        )
        cluster.run_command("stop", DEVICE)
        if not IS_CONTROL:
            assert cluster[HUB].send_request("DELETE", f"/v1/members/{DEVICE}")[0] == 200
        cluster.run_command("heal")
        cluster.run_command("start", DEVICE)
        started_at = progress_at = time.monotonic()
        received_bytes = cluster[HUB].get_status()["bytes_received"]
        while not cluster[HUB].is_confirmed(receipts[-1]["id"]):
            time.sleep(0.5)
            status = cluster[HUB].get_status()
            # Heartbeats and probes are far below this threshold.
            if status["bytes_received"] > received_bytes + 500_000:
                received_bytes, progress_at = status["bytes_received"], time.monotonic()
            if time.monotonic() > progress_at + MAX_STALL_SECONDS:
                peers = [peer["name"] for peer in cluster[DEVICE].get_status()["peers"]]
                return [
                    f"the upload made no progress for {MAX_STALL_SECONDS} s with open links to {peers}; the hub has {status['length']} entries"
                ]
        print(f"the upload took {time.monotonic() - started_at:.0f} s")
        return []


if __name__ == "__main__":
    run_scenario(check_upload)
