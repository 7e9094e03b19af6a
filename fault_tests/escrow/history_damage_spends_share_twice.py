"""G19, G18, G3: after one damaged sector, an offline device does not issue a protected unit again.

An offline device saves 4,000 writes, and issues its whole share of a protected item. It reconnects, and the hub
confirms all that. It relays 2 MB for another device, which compacts its write-ahead log. It goes offline
again, and one bit flips in a checkpoint header of its history, before the issue. It restarts, without a reboot.
With --control, no bit flips.
"""

import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.escrow import grant_share, issue_guaranteed
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub], site="north")
    # The only member of a site gets every unit, so no refill follows its issue.
    hub.confirm_operations({"type": "member.set_sites", "member": device.name, "sites": ["north"]})
    issue = grant_share(hub, device)
    if issue["quantity"] != 100:
        raise RuntimeError(f"the share has {issue['quantity']} of 100 units")
    time.sleep(2)
    (history_path,) = (device.data_directory / "history").glob("*.active")
    start_offset = history_path.stat().st_size
    disconnect_device(device)
    put_rows(device, "form", 4000, value_bytes=120, wait=None, batch_size=1)
    first_receipt = issue_guaranteed(device, issue)
    device.set_connected(True)
    first_receipt = device.send_request("GET", f"/v1/operations/{first_receipt['id']}?wait=confirmed")[1]
    if first_receipt["status"] != "confirmed":
        raise RuntimeError(f"the first issue is not confirmed: {first_receipt}")
    wal_paths = list((device.data_directory / "wal").glob("*.wal"))
    neighbour = start_proxied_device(root, "laptop", [hub], site="north", other_peers=[device])
    neighbour.proxies[0].set_open(False)
    for batch_index in range(40):
        if not any(path.exists() for path in wal_paths):
            break
        put_rows(neighbour, f"other/{batch_index}", 500, value_bytes=1000)
        time.sleep(0.3)
    else:
        raise RuntimeError("the device has not compacted its write-ahead log")
    neighbour.stop_process()
    disconnect_device(device)
    device.stop_process()
    if not IS_CONTROL:
        flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    device.start_process().wait_until_ready(needs_quorum=False)
    print(device.describe_status())
    code, body = device.send_operations([issue])
    print(code, body)
    if code != 200:
        return []
    device.set_connected(True)
    receipt = device.send_request("GET", f"/v1/operations/{body['items'][0]['id']}?wait=confirmed")[1]
    return [
        (
            f"all 100 units were issued, the last {issue['quantity']} as {first_receipt}; the device issued those again as "
            f"{body['items'][0]}, which became {receipt}; stock is {hub.list_items('/v1/stock?view=confirmed', limit=10000)}"
        )
    ]


run_scenario(check_damage)
