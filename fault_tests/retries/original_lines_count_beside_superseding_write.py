"""G16: only one of a write and its `;supersede` counts, also after a restore that the node cannot detect.

A tablet issues a key, and its disk is imaged. It saves a write of three lines, which leaves in a courier's bundle. It is
restored from the image, and saves the superseding write, which merges first. With --control, the bundle merges first.
It needs root, for a loop device.
"""

from fault_tests.harness.storage_support import *


def check_merge(root):
    (hub,) = start_hubs(root)
    volume, image_path = Volume(root / "volume", 128, "ext4"), root / "backup.img"
    tablet = start_device(root, "tablet", [hub], volume)
    wait_until_synchronized(hub, tablet)
    disconnect_device(tablet)
    original_lines, headers = [build_movement("receive", 10)] * 3, {"Content-Type": "application/x-ndjson"}
    body = "\n".join(map(json.dumps, original_lines))
    key = tablet.send_request("POST", "/v1/idempotency-keys", body, headers)[1]["key"]
    subprocess.run(["fsfreeze", "--freeze", volume.path], check=True)
    try:
        subprocess.run(["cp", "--sparse=always", volume.image_path, image_path], check=True)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume.path], check=True)
    receipt = write_tentative(tablet, *original_lines, idempotency_key=key)
    bundle = tablet.send_request("GET", "/v1/bundle")[1]
    tablet.reboot_machine()
    copy_image(volume, image_path, volume.image_path)
    tablet.start_process().wait_until_ready(needs_quorum=False)
    superseding_receipt = write_tentative(tablet, build_movement("receive", 45), idempotency_key=f"{key};supersede")
    merges = [(tablet.send_request("GET", "/v1/bundle")[1], superseding_receipt), (bundle, receipt)]
    for content, last_receipt in reversed(merges) if IS_CONTROL else merges:
        hub.send_request("POST", "/v1/bundle", content)
        wait_until(
            lambda: hub.send_request("GET", f"/v1/operations/{last_receipt['id']}")[1].get("status") == "confirmed",
            f"the confirmation of {last_receipt['id']}",
        )
    (row,) = hub.list_items("/v1/stock?view=confirmed")
    conflict_count = len(hub.list_items("/v1/conflicts?view=confirmed"))
    return [] if row["quantity"] in (30, 45) else [f"expected 30 or 45, got {row} and {conflict_count} conflicts"]


run_scenario(check_merge)
