"""A device whose disk is full at its upgrade must still start, serve reads and upload its saved writes.

The disk is a tmpfs in a private mount namespace (`unshare -Urm`). --control fills it after the first start of the new release.
"""

import contextlib
import signal
import subprocess

from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import enter_namespaces, log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.upgrades import upgrade_hubs
from fault_tests.harness.waiting import poll_until

enter_namespaces("-Urm")


def fill_disk(mount_path):
    with open(mount_path / "filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(4096))


def run_test(root):
    hubs = start_hubs(root, 1, OLD_BINARIES["0.2.0"])
    mount_path = root / "disk"
    mount_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", mount_path], check=True)
    device = Node(root, "tablet", binary=OLD_BINARIES["0.2.0"])
    device.directory = mount_path / "tablet"
    try:
        hubs[0].add_member(device.initialize(hubs[0]), "writer")
        device.start_process(peers=hubs).wait_until_ready().stop_process().start_offline().wait_until_ready(
            needs_quorum=False
        )
        entry_id = change_stock(device, "stock.receive", 40, wait=False)["id"]
        upgrade_hubs(hubs)
        if IS_CONTROL:
            device.upgrade_binary().start_offline().wait_until_ready(needs_quorum=False)
        device.stop_process()
        fill_disk(mount_path)
        log_step(
            "the last release that ran here serves:",
            device.start_offline().wait_until_ready(needs_quorum=False).list_items("/v1/stock", limit=10000),
        )
        device.upgrade_binary()
        fill_disk(mount_path)
        try:
            device.start_process(peers=hubs)
        except RuntimeError:
            return [f"the upgraded device exits: {device.log_path.read_text().splitlines()[-1]}"]
        if not poll_until(lambda: device.send_request("GET", "/v1/stock")[0] == 200, 20):
            return ["the upgraded device serves no reads"]
        if not poll_until(lambda: hubs[0].find_receipt(entry_id).get("status") == "confirmed", 30):
            return ["the upgraded device does not upload its saved write"]
        return []
    finally:
        device.stop_process(signal.SIGKILL)
        subprocess.run(["umount", mount_path])


run_scenario(run_test)
