"""G16: only one of a write and its `;supersede` counts, also after a restore that the node cannot detect.

A tablet issues a key, and its disk is imaged. It saves a write of three lines, which leaves in a courier's bundle. It is
restored from the image, and saves the superseding write, which merges first. With --control, the bundle merges first.
It needs root, for a loop device.
"""

import json
import subprocess

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, copy_image
from fault_tests.harness.waiting import wait_until


def check_merge(root):
    (hub,) = start_proxied_hubs(root)
    volume, image_path = Volume(root / "volume", 128, "ext4"), root / "backup.img"
    tablet = start_proxied_device(root, "tablet", [hub], volume)
    wait_until_synchronized([hub, tablet])
    disconnect_device(tablet)
    original_lines, headers = [build_movement("receive", 10)] * 3, {"Content-Type": "application/x-ndjson"}
    body = "\n".join(map(json.dumps, original_lines))
    key = tablet.send_request("POST", "/v1/idempotency-keys", body, headers)[1]["key"]
    subprocess.run(["fsfreeze", "--freeze", volume.path], check=True)
    try:
        subprocess.run(["cp", "--sparse=always", volume.image_path, image_path], check=True)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume.path], check=True)
    receipt = tablet.write_operations([*original_lines], key=key)[-1]
    bundle = tablet.send_request("GET", "/v1/bundle")[1]
    tablet.reboot_machine()
    copy_image(volume, image_path, volume.image_path)
    tablet.start_process().wait_until_ready(needs_quorum=False)
    superseding_receipt = tablet.write_operations([build_movement("receive", 45)], key=f"{key};supersede")[-1]
    merges = [(tablet.send_request("GET", "/v1/bundle")[1], superseding_receipt), (bundle, receipt)]
    for content, last_receipt in reversed(merges) if IS_CONTROL else merges:
        hub.send_request("POST", "/v1/bundle", content)
        wait_until(
            lambda: hub.send_request("GET", f"/v1/operations/{last_receipt['id']}")[1].get("status") == "confirmed",
            f"the confirmation of {last_receipt['id']}",
        )
    (row,) = hub.list_items("/v1/stock?view=confirmed", limit=10000)
    conflict_count = len(hub.list_items("/v1/conflicts?view=confirmed", limit=10000))
    return [] if row["quantity"] in (30, 45) else [f"expected 30 or 45, got {row} and {conflict_count} conflicts"]


run_scenario(check_merge)
