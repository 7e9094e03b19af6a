"""A restored and rebooted device forgets that it must catch up if it restarts during the catch-up, and issues the last pallet again.

Exit code: 1 if the bug shows, 0 if not, 2 on a setup error. `--control` leaves out the second restart.
`--terminate` makes that restart a clean one, with SIGTERM. The hubs are reachable throughout.
"""

import os
import random
import shutil
import signal
import sys

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

DEVICE_NAME = "device-0000"
PALLET = {"site": "camp", "item": "insulin", "quantity": 1}


def run_test(cluster):
    hub, device = cluster.hub, cluster[DEVICE_NAME]
    data_directory = device.directory / "data"

    device.write_confirmed({"type": "stock.receive", **PALLET})
    cluster.run_command("stop", DEVICE_NAME)
    backup_directory = shutil.copytree(data_directory, cluster.directory / "backup")
    cluster.run_command("start", DEVICE_NAME)
    for index in range(10):  # Their download takes about 1.5 s.
        hub.write_confirmed({"type": "kv.put", "key": f"key{index}", "value": random.randbytes(30000).hex()})
    wait_until(
        lambda: device.get_status()["confirmed_length"] == hub.get_status()["confirmed_length"],
        "the device has every entry",
    )
    issue = device.write_confirmed({"type": "stock.issue", **PALLET})
    shown_length = device.get_status()["confirmed_length"]

    cluster.run_command("stop", DEVICE_NAME)
    shutil.rmtree(data_directory)
    shutil.copytree(backup_directory, data_directory)
    # A reboot clears the boot marker.
    cluster.remove_boot_marker(device)
    cluster.run_command("start", DEVICE_NAME)
    print("state after the first start:", device.get_status()["state"])
    if not IS_CONTROL:
        if "--terminate" in sys.argv:
            os.kill(device.get_process_id(), signal.SIGTERM)
            wait_until(lambda: device.get_process_id() is None, "the device exits")
        cluster.run_command("stop", DEVICE_NAME)
        cluster.run_command("start", DEVICE_NAME)

    second_issue = {"type": "stock.issue", **PALLET}
    status, result = wait_until(
        lambda: (response := device.send_request("POST", "/v1/operations", second_issue))[0] != 503 and response,
        "the device answers a write",
    )
    print(
        f"the device had shown its issue confirmed at position {issue['position']}, and a confirmed length of {shown_length}"
    )
    if status != 200:
        print(f"a second issue of the pallet gets status {status}: {result['error']['code']}")
        return []
    print(
        f"a second issue of the pallet is {result['outcome']} at position {result['position']}, with a confirmed length of {result['confirmed_length']}"
    )
    receipt = wait_until(
        lambda: (
            (response := device.send_request("GET", f"/v1/operations/{result['id']}?wait=confirmed"))[0] == 200
            and response[1]
        ),
        "the receipt",
    )
    print("after the catch-up, that issue is", receipt["status"], receipt["outcome"], receipt["reason"])
    return ["the pallet was issued twice"]


def start_cluster(root):
    with Cluster(root, 3, 1, 1, "--links", "field") as cluster:
        return run_test(cluster)


run_scenario(start_cluster)
