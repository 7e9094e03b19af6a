"""N7, N4: devices on one LAN find each other by mDNS.

A device with `--listen IP:7400` has its network adapter removed for 3 s. It returns with the same name, MAC and IP.
A second device with the default settings then starts. With --control, the adapter is only down for 3 s.
"""

import socket
import time

from fault_tests.harness.lan import create_offline_devices, measure_replication, run_ip, run_lan_scenario
from fault_tests.harness.options import IS_CONTROL


def run_test(root):
    first, second = create_offline_devices(root, [True, False])
    first.start_process()
    time.sleep(3)
    is_control = IS_CONTROL
    run_ip(f"link set {first.name} down" if is_control else f"link delete {first.name}")
    time.sleep(3)
    run_ip(f"link set {first.name} up") if is_control else first.add_adapter()
    second.start_process()
    if measure_replication(first, second, "after-replug", 120) is not None:
        return []
    socket.create_connection((first.host, 7400), 5).close()
    first.stop_process()
    assert measure_replication(first.start_process(), second, "after-restart", 40) is not None
    return ["devices that stayed apart: 2"]


run_lan_scenario(run_test)
