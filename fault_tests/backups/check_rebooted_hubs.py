"""Rebooted hubs resume after an interrupted import of a device's bundle has been repeated.

--old: 0.3.0 wrote the bundle. --entries: it has no checkpoint. --crash: the hub is killed in between. --restored: the hubs run on
copies of their disks. --behind: the device lacks the last checkpoints.
"""

import signal
import sys
import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.upgrades import upgrade_hubs
from fault_tests.harness.waiting import poll_until


def run_test(root):
    binary = OLD_BINARIES["0.3.0"] if "--old" in sys.argv else None
    hubs, path = start_hubs(root, 2, binary), root / "device.kumo"
    device = start_device(root, "tablet", hubs, binary=binary)
    change_stock(device, "stock.receive", 100)
    device.stop_process().start_offline().wait_until_ready(needs_quorum=False)
    write_filler_entries(device, 5000, value_bytes=200, key_count=1000, wait=False)
    options = ["--from-checkpoint", device.get_status()["checkpoint_count"]] * ("--entries" in sys.argv)
    device.run_command("bundle", "export", path, *options)
    device.stop_process()
    upgrade_hubs(hubs)
    if "--behind" in sys.argv:
        hubs[0].put_value("later", wait="confirmed", timeout_ms=40000)
    wait_until_synchronized(hubs)
    for hub in hubs:
        hub.stop_process(signal.SIGKILL)
    for hub in hubs:
        if "--restored" in sys.argv:
            hub.create_backup()
            hub.restore_backup()
        hub.reboot_machine().start_process()
    content = path.read_bytes()
    path.write_bytes(content[: len(content) // 2])
    log_step(hubs[0].capture_command("bundle", "import", path, check=False))
    if "--crash" in sys.argv:
        hubs[0].stop_process(signal.SIGKILL).start_process()
    path.write_bytes(content)
    log_step(hubs[0].capture_command("bundle", "import", path, check=False))
    time.sleep(6)
    outputs = [hub.capture_command("confirmer", "trust-disk", "--accept-data-loss", check=False)[1] for hub in hubs]
    if not poll_until(lambda: hubs[0].get_status()["confirmed_length"] > 5000, 10):
        return [f"the hubs confirm nothing: {outputs}"]


run_scenario(run_test)
