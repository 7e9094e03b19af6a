"""Rebooted hubs resume after an interrupted import of a device's bundle has been repeated.

--old: 0.3.0 wrote the bundle. --entries: it has no checkpoint. --crash: the hub is killed in between. --restored: the hubs run on
copies of their disks. --behind: the device lacks the last checkpoints.
"""

import sys

from fault_tests.harness.restore_support import *


def run_test(root):
    binary = os.environ["KUMO_BINARY_2DEE6307"] if "--old" in sys.argv else None
    hubs, path = create_hubs(root, 2, binary), root / "device.kumo"
    device = create_device(root, "tablet", hubs, binary=binary)
    device.change_stock("stock.receive", 100)
    device.stop_process().start_offline().wait_until_readable()
    device.write_many(5000, wait=False, value_bytes=200)
    options = ["--from-checkpoint", device.get_status()["checkpoint_count"]] * ("--entries" in sys.argv)
    device.run_command("bundle", "export", path, *options)
    device.stop_process()
    upgrade_hubs(hubs)
    if "--behind" in sys.argv:
        hubs[0].put_value("later", wait=True)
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
    log_step(hubs[0].run_command("bundle", "import", path, check=False))
    if "--crash" in sys.argv:
        hubs[0].stop_process(signal.SIGKILL).start_process()
    path.write_bytes(content)
    log_step(hubs[0].run_command("bundle", "import", path, check=False))
    time.sleep(6)
    outputs = [hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False)[1] for hub in hubs]
    if not poll_until(lambda: hubs[0].get_status()["confirmed_length"] > 5000, 10):
        return [f"the hubs confirm nothing: {outputs}"]


run_scenario(run_test)
