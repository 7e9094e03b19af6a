"""One request of 70 kB with 1,000 decisions blocks a hub's core thread for minutes before it is refused as too large (H25, G9)."""

import http.client
import threading
import time

from fault_tests.harness.stress_support import run_check, start_cluster

HUB, DEVICE = "hub-00", "device-0000"
MAX_PAUSE_SECONDS = 20


def check_availability(is_control):
    with start_cluster("--confirmers", "1", "--camps", "1", "--devices", "1") as cluster:
        cluster.write_operation(HUB, {"type": "stock.receive", "site": "depot", "item": "a", "quantity": 10**9})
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
        target = cluster.write_operation(HUB, {"type": "batch", "operations": dispatches}, "?wait=confirmed")
        reversal = {"type": "entry.reverse", "id": target["id"]}
        batch = {"type": "batch", "operations": [reversal] * (3 if is_control else 1000)}

        def send_batch():
            try:
                print(
                    "the batch was answered with",
                    cluster.send_request(HUB, "POST", "/v1/operations", batch, timeout_seconds=60)[0],
                )
            except (OSError, http.client.HTTPException):
                pass

        threading.Thread(target=send_batch, daemon=True).start()
        time.sleep(1)
        query = f"?wait=confirmed&timeout_ms={MAX_PAUSE_SECONDS * 1000}"
        receipt = cluster.write_operation(DEVICE, {"type": "kv.put", "key": "gate", "value": "open"}, query)
        if receipt["status"] == "confirmed":
            return []
        violation = f"a device's write was unconfirmed for {MAX_PAUSE_SECONDS} s; {cluster.describe_status(HUB)}; {cluster.describe_status(DEVICE)}"
        cluster.run_command("stop", HUB)
        return [violation]


if __name__ == "__main__":
    run_check(check_availability, __doc__)
