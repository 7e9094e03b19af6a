"""P5: an offline device that must replay a damaged checkpoint still saves writes, and denies no earlier one.

One bit flips in the entries of a confirmed checkpoint, which the write-ahead log no longer has, and the view store is
deleted. With --control, no bit flips.
"""

import shutil
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, poll_until, wait_until


def check_damage(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    device.send_value("early", wait="confirmed")
    (history_path,) = (device.data_directory / "history").glob("*.active")
    start_offset = history_path.stat().st_size
    receipts = [put_rows(device, "damaged", 500, value_bytes=1000)]
    wal_paths = list((device.data_directory / "wal").glob("*.wal"))
    for batch_index in range(40):
        put_rows(device, f"late/{batch_index}", 500, value_bytes=1000)
        if not any(path.exists() for path in wal_paths):
            break
        time.sleep(0.3)
    else:
        raise RuntimeError("the device has not compacted its write-ahead log")
    disconnect_device(device)
    receipts.append(device.send_value("unconfirmed")[1])
    device.stop_process()
    if not IS_CONTROL:
        flip_bit(history_path, start_offset + 20_000)
    shutil.rmtree(device.data_directory / "view")
    device.start_process()

    def is_readable():
        try:
            return device.send_request("GET", "/v1/kv/early")[0] == 200
        except OSError:
            return False

    if not poll_until(is_readable, 90):
        return [f"the offline device has no view: {device.describe_status()}"]
    print(device.describe_status())
    for receipt in receipts:
        code, body = device.send_request("GET", f"/v1/operations/{receipt['id']}")
        if code != 200 and body["error"]["code"] != "catching_up":
            return [f"the device answers {code} for its saved write {receipt['id']}: {body}"]
    device.send_value("new")
    device.set_connected(True)
    for key in ("unconfirmed", "new"):
        wait_until(lambda key=key: hub.send_request("GET", f"/v1/kv/{key}")[0] == 200, f"{key} on the hub")
    wait_until(
        lambda: device.list_items("/v1/kv?prefix=late/0", limit=10000),
        "the later checkpoints on the device",
        ignore=CONNECTION_ERRORS,
    )
    return []


run_scenario(check_damage)
