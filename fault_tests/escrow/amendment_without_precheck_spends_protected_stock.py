"""ledger.md, Reasons: `precheck=false` applies no refused outflow of protected stock without `override_escrow`.

A device issues 1 unit of its share of 100, is backed up, and issues the other 99. It is restored offline, and amends the
first issue to 100 with `precheck=false`. With --control, it writes an issue of 99 with `precheck=false` instead.
"""

import shutil

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device, start_proxied_hubs, start_site_device
from fault_tests.harness.escrow import grant_share
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def check_amendment(root):
    (hub,) = start_proxied_hubs(root)
    device = start_site_device(root, "tablet", hub)
    grant_share(hub, device)
    (receipt,) = device.confirm_operations(build_movement("issue", 1))
    shutil.copytree(device.stop_process().directory, root / "backup")
    device.start_process().wait_until_ready().confirm_operations(build_movement("issue", 99))
    disconnect_device(device)
    device.stop_process().restore_backup(root / "backup")
    device.start_process().wait_until_ready(needs_quorum=False)
    amendment = {"type": "entry.amend", "id": receipt["id"], "item": "insulin", "quantity": 100}
    operation = build_movement("issue", 99) if IS_CONTROL else amendment
    if device.send_operations([operation])[0] != 409:
        raise RuntimeError("the precheck accepts the operation")
    code, body = device.send_operations([operation], precheck="false")
    if code == 409 or body["items"][0]["outcome"] != "applied":
        return []
    device.set_connected(True)
    wait_until_synchronized([hub, device])
    return [
        f"the refused outflow is applied: {body['items'][0]}; stock is {hub.list_items('/v1/stock?view=confirmed', limit=10000)}"
    ]


run_scenario(check_amendment)
