"""G19, G18, G3: after one damaged sector, an offline device does not issue a protected unit again.

An offline device saves 4,000 writes, and issues its whole share of a protected item. It reconnects, and the hub
confirms all that. It relays 2 MB for another device, which compacts its write-ahead log. It goes offline
again, and one bit flips in a checkpoint header of its history, before the issue. It restarts, without a reboot.
With --control, no bit flips.
"""

from fault_tests.harness.disks_support import *


def check_damage(root):
    (hub,) = start_hubs(root)
    device = start_device(root, "tablet", [hub], site="north")
    # The only member of a site gets every unit, so no refill follows its issue.
    write_confirmed(hub, {"type": "member.set_sites", "member": device.name, "sites": ["north"]})
    issue = grant_share(hub, device)
    if issue["quantity"] != 100:
        raise RuntimeError(f"the share has {issue['quantity']} of 100 units")
    time.sleep(2)
    (history_path,) = (device.data_directory / "history").glob("*.active")
    start_offset = history_path.stat().st_size
    disconnect_device(device)
    device.put_rows("form", 4000, 120, query="", batch_size=1)
    first_receipt = issue_guaranteed(device, issue)
    device.set_connected(True)
    first_receipt = device.send_request("GET", f"/v1/operations/{first_receipt['id']}?wait=confirmed")[1]
    if first_receipt["status"] != "confirmed":
        raise RuntimeError(f"the first issue is not confirmed: {first_receipt}")
    wal_paths = list((device.data_directory / "wal").glob("*.wal"))
    neighbour = start_device(root, "laptop", [hub], site="north", other_peers=[device])
    neighbour.proxies[0][1].set_connected(False)
    for batch_index in range(40):
        if not any(path.exists() for path in wal_paths):
            break
        neighbour.put_rows(f"other/{batch_index}", 500, 1000)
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
    code, body = device.write_operations([issue])
    print(code, body)
    if code != 200:
        return []
    device.set_connected(True)
    receipt = device.send_request("GET", f"/v1/operations/{body['items'][0]['id']}?wait=confirmed")[1]
    return [
        (
            f"all 100 units were issued, the last {issue['quantity']} as {first_receipt}; the device issued those again as "
            f"{body['items'][0]}, which became {receipt}; stock is {hub.list_items('/v1/stock?view=confirmed')}"
        )
    ]


run_scenario(check_damage)
