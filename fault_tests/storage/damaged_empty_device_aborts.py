"""G38, G1: disk damage gives errors, not aborts.

A new device starts without a link, so it has no genesis record yet. Its write-ahead log is then cut short, and
it restarts. Its status advises `kumo storage acknowledge-loss`. With --control, nothing is damaged.
"""

import os
import signal
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, device = fleet.hub, fleet.create_node("tablet")
    device.proxy = Proxy(hub.peer_port, is_open=False)
    device.initialize(hub, "--peer", f"hub={device.proxy.address}")
    hub.run_command("member", "add", device.public_key, "--name", "tablet", "--role=writer")
    device.start_process()
    time.sleep(2)
    device.stop_process(signal.SIGKILL)
    if not IS_CONTROL:
        os.truncate(next((device.directory / "data/wal").iterdir()), 31)
    device.start_process()
    time.sleep(3)
    print(device.get_json("/v1/status")["problems"])
    print(device.run_command("storage", "acknowledge-loss", check=False).stderr)
    time.sleep(3)
    log = (fleet.root / "tablet.log").read_text()
    print(log[-500:])
    check_condition(device.process.poll() is None, f"the process has the exit code {device.process.poll()}")


run_fleet_scenario(run_test)
