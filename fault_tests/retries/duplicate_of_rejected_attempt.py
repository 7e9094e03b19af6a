"""A wiped device answers the retry of a reversal with a final `duplicate`. The merge then rejects the first attempt without a conflict.

Promise H7: `duplicate` means that the other entry is applied or is listed as a conflict. `--control` retries without the wipe,
and the receipt then reports the rejection.
"""

import shutil
import sys

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

sys.dont_write_bytecode = True


def check_retry(root):
    with Cluster(root, 1, 1, 2) as cluster:
        hub, (device, peer) = cluster.hub, cluster.devices
        hub.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 100})
        issue = hub.write_operation(
            {"type": "stock.issue", "site": "north", "item": "rice", "quantity": 40}, wait="confirmed"
        )
        cluster.wait_for_convergence()
        cluster.run_command("partition", hub)
        hub.write_operation(
            {"type": "entry.amend", "id": issue["id"], "item": "rice", "quantity": 30}, wait="confirmed"
        )
        reversal = {"type": "entry.reverse", "id": issue["id"]}
        first_id = device.write_operation(reversal, key="reversal-1")[
            "id"
        ]  # The client is assumed to miss this response.
        wait_until(lambda: peer.send_request("GET", f"/v1/operations/{first_id}")[0] == 200, "the reversal on the peer")
        cluster.run_command("stop", device)
        if not IS_CONTROL:
            shutil.rmtree(device.directory / "data")
        cluster.run_command("start", device)
        wait_until(
            lambda: device.send_request("GET", f"/v1/operations/{first_id}")[0] == 200,
            "the reversal on the restarted device",
            100,
        )
        retry_id = wait_until(
            lambda: device.send_operation(reversal, key="reversal-1")[1].get("id"), "an answer to the retry"
        )
        cluster.run_command("heal")
        cluster.wait_for_convergence()
        first, retry = (device.get_body(f"/v1/operations/{entry_id}") for entry_id in (first_id, retry_id))
        conflicts = hub.get_json("/v1/conflicts")["items"]
        print(
            f"retry: {retry}\nfirst attempt: {first['outcome']} {first['reason']}; conflicts: {conflicts}; row: {hub.get_stock_row('north', 'rice')['quantity']}, and 100 if reversed"
        )
        return retry["reason"] == "duplicate" and first["outcome"] != "applied" and not conflicts


run_scenario(check_retry)
