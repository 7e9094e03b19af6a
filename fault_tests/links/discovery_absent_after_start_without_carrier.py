"""N7, N4, O25: devices on one LAN find each other by mDNS, also if they start without a network.

Two devices with `--listen IP:7400` start 5 s before their switch gives a carrier. With --control, they start with a carrier,
and the switch only forwards nothing for those 5 s.
"""

import socket
import subprocess
import time

from fault_tests.harness.lan import create_offline_devices, measure_replication, run_ip, run_lan_scenario
from fault_tests.harness.options import IS_CONTROL


def run_test(root):
    devices = create_offline_devices(root, [True, True])
    for device in devices:
        run_ip(f"link set {device.name} " + ("nomaster" if IS_CONTROL else "down"))
    time.sleep(2)
    for device in devices:
        with open(device.log_path, "a") as log:
            device.process = subprocess.Popen(
                [*device.build_command(), "serve"], stdout=log, stderr=log, env=device.build_environment()
            )
    time.sleep(5)
    for device in devices:
        run_ip(f"link set {device.name} master lan up")
    if measure_replication(*devices, "after-carrier", 120) is not None:
        return []
    for device in devices:
        socket.create_connection((device.host, 7400), 5).close()
        device.stop_process()
        device.start_process()
    assert measure_replication(*devices, "after-restart", 40) is not None
    return ["devices that stayed apart: 2"]


run_lan_scenario(run_test)
