"""One request of 70 kB with 1,000 decisions blocks a hub's core thread for minutes before it is refused as too large (H25, G9)."""

import http.client
import threading
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

HUB, DEVICE = "hub-00", "device-0000"
MAX_PAUSE_SECONDS = 20


def check_availability(root):
    with Cluster(root, 1, 1, 1) as cluster:
        cluster[HUB].write_operation({"type": "stock.receive", "site": "depot", "item": "a", "quantity": 10**9})
        dispatches = [
            {
                "type": "shipment.dispatch",
                "shipment": f"w{index}",
                "from": "depot",
                "to": "camp",
                "lines": [{"item": "a", "quantity": 1}] * 1000,
            }
            for index in range(100)
        ]
        target = cluster[HUB].write_operation({"type": "batch", "operations": dispatches}, wait="confirmed")
        reversal = {"type": "entry.reverse", "id": target["id"]}
        batch = {"type": "batch", "operations": [reversal] * (3 if IS_CONTROL else 1000)}

        def send_batch():
            try:
                print(
                    "the batch was answered with",
                    cluster[HUB].send_request("POST", "/v1/operations", batch, timeout=60)[0],
                )
            except (OSError, http.client.HTTPException):
                pass

        threading.Thread(target=send_batch, daemon=True).start()
        time.sleep(1)
        wait = {"wait": "confirmed", "timeout_ms": MAX_PAUSE_SECONDS * 1000}
        receipt = cluster[DEVICE].write_operations([{"type": "kv.put", "key": "gate", "value": "open"}], **wait)[0]
        if receipt["status"] == "confirmed":
            return []
        violation = f"a device's write was unconfirmed for {MAX_PAUSE_SECONDS} s; {cluster[HUB].describe_status()}; {cluster[DEVICE].describe_status()}"
        cluster.run_command("stop", HUB)
        return [violation]


if __name__ == "__main__":
    run_scenario(check_availability)
