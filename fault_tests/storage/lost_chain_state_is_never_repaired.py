"""G24, G30, O19: a hub repairs its history, and a removed device learns that its writes are rejected.

A device is removed while it is offline. One bit flips in the chain state that starts the first history file of the
only hub, which loses no checkpoint. The device then uploads a write. With --control, no bit flips.
"""

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import poll_until, wait_until

STATE_PAYLOAD_OFFSET = 40


def check_receipt(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    disconnect_device(device)
    entry_id = device.send_value("late")[1]["id"]
    if (response := hub.send_request("DELETE", "/v1/members/tablet"))[0] != 200:
        raise RuntimeError(f"the removal returned {response}")
    put_rows(hub, "row", 8000, value_bytes=1000, batch_size=500)
    (path,) = wait_until(lambda: list(hub.data_directory.glob(f"history/{0:016x}-*.sealed")), "a sealed history file")
    hub.stop_process()
    if not IS_CONTROL:
        flip_bit(path, STATE_PAYLOAD_OFFSET)
    hub.start_process().wait_until_ready()
    device.set_connected(True)
    get_receipt = lambda node: node.send_request("GET", f"/v1/operations/{entry_id}")[1]
    wait_until(lambda: get_receipt(hub).get("status") == "confirmed", "the upload")
    if poll_until(
        lambda: get_receipt(device).get("reason") == "writer_revoked" and get_receipt(device)["status"] == "confirmed",
        90,
    ):
        return []
    return [
        f"after 90 s the device has {get_receipt(device)}, and its hub has {get_receipt(hub)}; {hub.describe_status()}"
    ]


run_scenario(check_receipt)
