"""If the MTU of an open QUIC uplink falls below 1,228 bytes, the link stays open, carries no entry, and TCP is not tried (N9, BR1).

The script runs in new user and network namespaces, which needs `unshare` and `ip`.
"""

import base64
import os
import subprocess

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import enter_namespaces, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until

DEVICE = "device-0000"
TIMEOUT_SECONDS = 130


def set_mtu(byte_count):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", str(byte_count)], check=True)


def write_value(cluster):
    return cluster[DEVICE].write_operation(
        {
            "type": "kv.put",
            "key": "report",
            "value": base64.b64encode(os.urandom(int(os.environ.get("N", "2250")))).decode(),
        }
    )["id"]


def get_transport(cluster):
    return cluster[DEVICE].read_log().rpartition('transport="')[2].partition('"')[0]


def check_uplink(root):
    set_mtu(1500)
    with Cluster(root, 3, 1, 1, "--links", "field") as cluster:
        for _ in range(5):
            cluster.run_command("stop", DEVICE)
            cluster.run_command("start", DEVICE)
            entry_id = write_value(cluster)
            wait_until(lambda: cluster[DEVICE].is_confirmed(entry_id), "the first write", 90, interval=0.2)
            if poll_until(lambda: get_transport(cluster) == "QUIC", 5, interval=0.2):
                break
        else:
            raise RuntimeError("the uplink does not use QUIC")
        mtu = 1280 if IS_CONTROL else 1100
        set_mtu(mtu)
        entry_id = write_value(cluster)
        if poll_until(lambda: cluster[DEVICE].is_confirmed(entry_id), TIMEOUT_SECONDS, interval=0.2):
            print(f"the write was confirmed over {get_transport(cluster)}")
            return []
        description = f"{cluster[DEVICE].describe_status()}, transport {get_transport(cluster)}"
        cluster.run_command("stop", DEVICE)
        cluster.run_command("start", DEVICE)
        wait_until(lambda: cluster[DEVICE].is_confirmed(entry_id), "the confirmation after a restart", 30, interval=0.2)
        return [
            f"with an MTU of {mtu}, a write was unconfirmed for {TIMEOUT_SECONDS} s ({description}); a restart confirmed it over {get_transport(cluster)}"
        ]


if __name__ == "__main__":
    enter_namespaces("-Urn")
    run_scenario(check_uplink)
