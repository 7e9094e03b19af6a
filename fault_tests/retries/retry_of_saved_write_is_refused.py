"""A restored, offline device answers the retry of a confirmed issue of protected stock with a plain 409 "nothing was saved".

Promises H4, H7 and G17: without `possibly_saved`, a refused write is not saved. The node knows that it may have lost writes, and advises
`override_escrow`, with which the issue counts twice. `--control` restarts the device without the restore.
"""

import shutil
import sys

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

sys.dont_write_bytecode = True


def check_retry(root):
    with Cluster(root, 1, 1, 1) as cluster:
        hub, [device] = cluster.hub, cluster.devices
        hub.write_operation({"type": "item.set", "item": "insulin", "protected": True})
        hub.write_operation({"type": "stock.receive", "site": "north", "item": "insulin", "quantity": 100})
        wait_until(lambda: device.get_body("/v1/reservations?view=confirmed").get("items"), "the device's share")
        cluster.run_command("stop", device)
        shutil.copytree(device.directory / "data", root / "backup")
        cluster.run_command("start", device)
        issue = {"type": "stock.issue", "site": "north", "item": "insulin", "quantity": 10}
        wait_until(lambda: device.get_body("/v1/status").get("quorum"), "a quorum")
        device.write_operation(issue, key="issue-1", wait="confirmed")  # The client is assumed to miss this response.
        cluster.run_command("stop", device)
        cluster.run_command("partition", device)
        if not IS_CONTROL:
            shutil.rmtree(device.directory / "data")
            shutil.copytree(root / "backup", device.directory / "data")
        cluster.run_command("start", device)
        status, body = wait_until(
            lambda: (response := device.send_operation(issue, key="issue-1"))[0] != 503 and response,
            "an answer to the retry",
        )
        print("retry:", status, body)
        is_denied = (
            status != 200 and not body["error"].get("possibly_saved") and body["error"]["code"] != "retry_undecidable"
        )
        if is_denied:
            print(
                "with the advised override:", device.send_operation(issue | {"override_escrow": True}, key="issue-2")[0]
            )
        cluster.run_command("heal")
        cluster.wait_for_convergence()
        print("10 of 100 were issued; the row is", hub.get_stock_row("north", "insulin"))
        return is_denied


run_scenario(check_retry)
