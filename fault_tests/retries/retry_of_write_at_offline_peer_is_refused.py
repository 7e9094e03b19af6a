"""docs/api.md, Writes: while a node may lack the first attempt, its refusal of a keyed write has `possibly_saved`.

A tablet saves an issue under an issued key, which only another offline tablet copies. The first is wiped, and reaches the
hub, which has issued the same stock. It then retries. With --control, it restarts without the wipe.
"""

import shutil
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until


def check_retry(root):
    with Cluster(root, 1, 1, 2) as cluster:
        hub, (tablet, peer) = cluster.hub, cluster.devices
        stock = {"site": "north", "item": "rice"}
        hub.write_operation({"type": "stock.receive", **stock, "quantity": 15}, wait="confirmed")
        cluster.wait_for_convergence()
        cluster.run_command("stop", hub)
        issue = {"type": "stock.issue", **stock, "quantity": 10, "completed": True}
        key = tablet.send_request("POST", "/v1/idempotency-keys", issue)[1]["key"]
        path = "/v1/operations/" + tablet.write_operation(issue, key=key)["id"]  # The client misses this response.
        wait_until(lambda: "id" in peer.get_body(path), "the peer's copy")
        cluster.run_command("stop", tablet)
        cluster.run_command("partition", peer)
        cluster.run_command("start", hub)
        hub.write_operation({"type": "stock.issue", **stock, "quantity": 10}, wait="confirmed")
        if not IS_CONTROL:
            shutil.rmtree(tablet.directory / "data")
        cluster.run_command("start", tablet)
        for _ in range(50):  # The client follows the advice to connect the tablet to a hub, and to retry.
            status, body = tablet.send_operation(issue, key=key)
            if status == 200 or (status < 500 and not body["error"].get("possibly_saved")):
                break
            time.sleep(0.2)
        print("retry:", status, body)
        cluster.run_command("heal")
        receipt = wait_until(
            lambda: (receipt := hub.get_body(path)).get("status") == "confirmed" and receipt, "the first attempt"
        )
        print("first attempt:", receipt)
        return (
            400 <= status < 500
            and not body["error"].get("possibly_saved")
            and body["error"]["code"] != "retry_undecidable"
        )


run_scenario(check_retry)
