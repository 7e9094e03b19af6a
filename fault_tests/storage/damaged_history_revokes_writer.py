"""H1, G8, G11: 403 `not_writer` means that the member lacks the role, and a damaged device keeps writing or says `catching_up`.

An offline device loses the end of its history file, which has the checkpoint that enrolled it. It must not answer
`not_writer`, nor show its saved write as `writer_revoked`. With --control, the device restarts with an intact disk.
"""

import os
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def restart_with_truncated_history(root):
    with Cluster(root, 3, 1, 1) as cluster:
        device, operation = cluster.devices[0], {"type": "stock.receive", "site": "camp", "item": "rice", "quantity": 5}
        device.write_operation(operation, wait="confirmed")
        cluster.run_command("partition", [device])
        offline_id = device.write_operation(operation)["id"]
        time.sleep(1.5)
        cluster.run_command("stop", device)
        for path in [] if IS_CONTROL else (device.directory / "data" / "history").glob("*.active"):
            os.truncate(path, path.stat().st_size // 3)
        cluster.run_command("start", device)
        time.sleep(8)
        write_status, response = device.send_request("POST", "/v1/operations", operation)
        receipt, status = device.get_body(f"/v1/operations/{offline_id}"), device.get_status()
        print("write:", write_status, response, "\nearlier offline write:", receipt)
        print("status:", {field: status[field] for field in ("state", "roles", "confirmation_wait", "problems")})
        return write_status == 403 or receipt.get("reason") == "writer_revoked"


run_scenario(restart_with_truncated_history)
