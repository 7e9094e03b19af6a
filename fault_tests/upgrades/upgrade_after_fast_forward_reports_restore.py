"""An intact, offline device of release 0.3.0 (KUMO_BINARY_2DEE6307) still spends its share after its upgrade.

The device fast-forwards, and goes offline before the next checkpoint. It is upgraded, and reboots before its next
start. With --control, it receives one more checkpoint before it goes offline.
"""

from fault_tests.harness.aging import put_rows, write_until_snapshot
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device
from fault_tests.harness.escrow import grant_share
from fault_tests.harness.node import Node
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import run_scenario

MAX_TIMESTAMP_SKEW_SECONDS = 0.02


def check_upgrade(root):
    hub, device = Node(root, "hub-0", uses_quic=False), Node(root, "tablet", site="north", uses_quic=False)
    hub.binary = device.binary = OLD_BINARIES["0.3.0"]
    hub.initialize(None, "--planned-hubs", 1).start_process().wait_until_ready()
    hub.add_member(device.initialize(hub).add_peers(hub), "writer")
    device.start_process().wait_until_ready()
    issue = grant_share(hub, device)
    for _ in range(6):
        disconnect_device(device)
        write_until_snapshot(hub, 3, 20000, 100)
        device.set_connected(True)
        wait_until_synchronized([hub, device])
        (path,) = (device.data_directory / "history").glob("*.active")
        if path.stat().st_ctime > path.stat().st_mtime + MAX_TIMESTAMP_SKEW_SECONDS:
            break
    else:
        raise RuntimeError("no fast-forward renamed the history file over 20 ms after its last write")
    if IS_CONTROL:
        put_rows(hub, "later", 1)
        wait_until_synchronized([hub, device])
    disconnect_device(device)
    device.reboot_machine().binary = BINARY
    device.start_process().wait_until_ready(needs_quorum=False)
    code, body = device.send_operations([issue])
    return [] if code == 200 else [f"the first issue of the share returned {code} {body}; {device.describe_status()}"]


run_scenario(check_upgrade)
