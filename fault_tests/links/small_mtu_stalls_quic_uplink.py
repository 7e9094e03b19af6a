"""If the MTU of an open QUIC uplink falls below 1,228 bytes, the link stays open, carries no entry, and TCP is not tried (N9, BR1).

The script runs in new user and network namespaces, which needs `unshare` and `ip`.
"""

import base64
import os
import subprocess
import sys

from fault_tests.harness.stress_support import SetupError, poll_until, run_check, start_cluster, wait_until

DEVICE = "device-0000"
TIMEOUT_SECONDS = 130


def set_mtu(byte_count):
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", str(byte_count)], check=True)


def write_value(cluster):
    return cluster.write_operation(
        DEVICE,
        {
            "type": "kv.put",
            "key": "report",
            "value": base64.b64encode(os.urandom(int(os.environ.get("N", "2250")))).decode(),
        },
    )["id"]


def get_transport(cluster):
    return cluster.read_log(DEVICE).rpartition('transport="')[2].partition('"')[0]


def check_uplink(is_control):
    set_mtu(1500)
    with start_cluster("--confirmers", "3", "--camps", "1", "--devices", "1", "--links", "field") as cluster:
        for _ in range(5):
            cluster.run_command("stop", DEVICE)
            cluster.run_command("start", DEVICE)
            entry_id = write_value(cluster)
            wait_until(lambda: cluster.is_confirmed(DEVICE, entry_id), "the first write")
            if poll_until(lambda: get_transport(cluster) == "QUIC", 5):
                break
        else:
            raise SetupError("the uplink does not use QUIC")
        mtu = 1280 if is_control else 1100
        set_mtu(mtu)
        entry_id = write_value(cluster)
        if poll_until(lambda: cluster.is_confirmed(DEVICE, entry_id), TIMEOUT_SECONDS):
            print(f"the write was confirmed over {get_transport(cluster)}")
            return []
        description = f"{cluster.describe_status(DEVICE)}, transport {get_transport(cluster)}"
        cluster.run_command("stop", DEVICE)
        cluster.run_command("start", DEVICE)
        wait_until(lambda: cluster.is_confirmed(DEVICE, entry_id), "the confirmation after a restart", 30)
        return [
            f"with an MTU of {mtu}, a write was unconfirmed for {TIMEOUT_SECONDS} s ({description}); a restart confirmed it over {get_transport(cluster)}"
        ]


if __name__ == "__main__":
    if not os.environ.get("KUMO_IN_NAMESPACE"):
        command = ["unshare", "--user", "--map-root-user", "--net"]
        try:
            subprocess.run([*command, "true"], check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            print(f"cannot create a network namespace: {error}", file=sys.stderr)
            sys.exit(2)
        os.execvpe("unshare", [*command, *sys.orig_argv], os.environ | {"KUMO_IN_NAMESPACE": "1"})
    run_check(check_uplink, __doc__)
