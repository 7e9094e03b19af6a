"""operations.md, "A site with no link" and "Lost writes": a wiped device of such a site regains its protected stock.

The device is wiped, and gets its view from a bundle. A new lot arrives, all of which becomes its share. Four round trips of
bundles and `kumo storage acknowledge-loss` follow. With --control, the device has a link to the hub for a moment.
"""

import shutil
import time

from fault_tests.harness.deployment import (
    disconnect_device,
    start_proxied_hubs,
    start_site_device,
    wait_for_automatic_writes,
)
from fault_tests.harness.escrow import grant_share
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def exchange_bundles(root, hub, device):
    for exporter, importer in (hub, device), (device, hub):
        path = str(root / f"{exporter.name}.kumo")
        exporter.run_command("bundle", "export", path)
        importer.run_command("bundle", "import", path)
        importer.wait_until_ready(needs_quorum=False)
        time.sleep(1.5)


def check_wipe(root):
    (hub,) = start_proxied_hubs(root)
    device = start_site_device(root, "tablet", hub)
    grant_share(hub, device)
    shutil.rmtree(device.stop_process().data_directory)
    device.set_connected(IS_CONTROL)
    device.start_process()
    if IS_CONTROL:
        wait_for_automatic_writes(hub, device)
        disconnect_device(device)
    for _ in range(2):
        exchange_bundles(root, hub, device)
    print(device.run_command("storage", "acknowledge-loss").stdout)
    hub.confirm_operations(build_movement("receive", 50, lot="new"))
    for _ in range(2):
        exchange_bundles(root, hub, device)
    code, body = device.send_operations([build_movement("issue", 1, lot="new")])
    rows = hub.list_items("/v1/stock?view=confirmed", limit=10000)
    return [] if code == 200 else [f"an issue of the new lot returned {code} {body}; the hub has {rows}"]


run_scenario(check_wipe)
