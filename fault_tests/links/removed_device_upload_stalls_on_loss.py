"""On a fast, lossy QUIC uplink, the hub silently drops a part of a removed device's upload, which then stalls for a minute at a time (G24, N10)."""

import base64
import os
import time

from fault_tests.harness.stress_support import run_check, start_cluster

HUB, DEVICE = "hub-00", "device-0000"
ENTRY_COUNT = 700
MAX_STALL_SECONDS = 40


def check_upload(is_control):
    with start_cluster(
        "--confirmers",
        "1",
        "--camps",
        "1",
        "--devices",
        "1",
        "--links",
        "starlink",
        "--uplink",
        "rtt_ms=100,kbit=50000,loss_percent=8",
    ) as cluster:
        cluster.run_command("partition", DEVICE)
        values = [base64.b64encode(os.urandom(15_000)).decode() for _ in range(ENTRY_COUNT)]
        receipts = cluster.write_operations(
            DEVICE, [{"type": "kv.put", "key": f"key-{index}", "value": value} for index, value in enumerate(values)]
        )
        cluster.run_command("stop", DEVICE)
        if not is_control:
            assert cluster.send_request(HUB, "DELETE", f"/v1/members/{DEVICE}")[0] == 200
        cluster.run_command("heal")
        cluster.run_command("start", DEVICE)
        started_at = progress_at = time.monotonic()
        received_bytes = cluster.get_status(HUB)["bytes_received"]
        while not cluster.is_confirmed(HUB, receipts["items"][-1]["id"]):
            time.sleep(0.5)
            status = cluster.get_status(HUB)
            # Heartbeats and probes are far below this threshold.
            if status["bytes_received"] > received_bytes + 500_000:
                received_bytes, progress_at = status["bytes_received"], time.monotonic()
            if time.monotonic() > progress_at + MAX_STALL_SECONDS:
                peers = [peer["name"] for peer in cluster.get_status(DEVICE)["peers"]]
                return [
                    f"the upload made no progress for {MAX_STALL_SECONDS} s with open links to {peers}; the hub has {status['length']} entries"
                ]
        print(f"the upload took {time.monotonic() - started_at:.0f} s")
        return []


if __name__ == "__main__":
    run_check(check_upload, __doc__)
