"""A hub that was restored without a reboot refuses reads as `catching_up`, but answers a keyed retry from its old view.

Promises G22, G5 and H6: the receipt was `confirmed` and `rejected`, and is now `tentative` and `applied`, with a shorter confirmed length.
`--control` restarts the hub without the restore.
"""

import shutil
import sys

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

sys.dont_write_bytecode = True


def check_retry(root):
    with Cluster(root, 3, 1, 1) as cluster:
        first_hub, _, hub, _ = cluster.nodes
        issue = {"type": "stock.issue", "site": "north", "item": "rice", "quantity": 10}
        first_hub.write_operation(
            {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 10}, wait="confirmed"
        )
        cluster.wait_for_convergence()
        cluster.run_command("partition", hub)
        entry_id = hub.write_operation(issue, key="issue-1")["id"]
        cluster.run_command("stop", hub)
        shutil.copytree(hub.directory / "data", root / "backup")
        first_hub.write_operation(issue, wait="confirmed")
        cluster.run_command("start", hub)
        cluster.run_command("heal")
        confirmed = wait_until(
            lambda: (body := hub.get_body(f"/v1/operations/{entry_id}")).get("status") == "confirmed" and body,
            "the confirmed receipt",
        )
        cluster.run_command("stop", hub)
        cluster.run_command("partition", hub)
        if not IS_CONTROL:
            shutil.rmtree(hub.directory / "data")
            shutil.copytree(root / "backup", hub.directory / "data")
        cluster.run_command("start", hub)
        status, retry = hub.send_operation(issue, key="issue-1", timeout_ms=2000)
        read_status, read = hub.send_request("GET", f"/v1/operations/{entry_id}?timeout_ms=2000")
        print(f"before: {confirmed}\nretry: {status} {retry}\nread of the same receipt: {read_status} {read}")
        return status == 200 and any(retry[field] != confirmed[field] for field in ("status", "outcome", "position"))


run_scenario(check_retry)
