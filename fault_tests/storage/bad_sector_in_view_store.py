"""One 4 KiB block of a device's view store returns EIO, and another node changes a row there (G10, G13, G30, O1).

Needs root, a loop device and e2fsprogs. `--control` flips a bit in the same row instead.
"""

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, flip_bit
from fault_tests.harness.waiting import poll_until

BLOCK_MAGIC = b"LSM\x03"
KEY, MARKER = "row/0001500", "marker-of-the-damaged-row"


def check_view(root):
    (hub,) = start_proxied_hubs(root)
    volume = Volume(root / "volume", 64, "ext4")
    device = start_proxied_device(root, "tablet", [hub], volume)
    put_rows(hub, "row", 3000, value_bytes=300)
    device.wait_for_confirmed_length(hub.send_value(KEY, MARKER, wait="confirmed")[1]["confirmed_length"])
    device.stop_process()
    (path,) = (path for path in device.data_directory.glob("view/tables/*") if MARKER.encode() in path.read_bytes())
    content = path.read_bytes()
    row_offset = content.index(MARKER.encode())
    if IS_CONTROL:
        flip_bit(path, row_offset)
    else:
        volume.make_block_unreadable(path, content.rindex(BLOCK_MAGIC, 0, row_offset))
    device.start_process().wait_until_ready()

    hub.send_value(KEY, "changed", wait="confirmed")
    hub.send_value("unrelated", "new", wait="confirmed")
    receipt = device.send_value("own", wait="confirmed", timeout_ms=40000)[1]
    read, status = device.send_request("GET", "/v1/kv/unrelated"), device.get_status()
    print(f"after 40 s: receipt {receipt}\nread {read}\n{device.describe_status()}\n{device.read_log_end(1)}")
    violations = []
    if read[0] != 200:
        violations.append(f"G10, G30: a row that was confirmed 40 s ago returns {read[0]} on a connected device")
    if receipt.get("status") == "tentative" and not status["problems"] and not status["confirmation_wait"]:
        violations.append("O1: a saved write is tentative for 40 s, and status names no cause")

    device.stop_process().start_process()
    if not poll_until(lambda: device.send_value("later")[0] == 200, 40):
        print(f"after a restart: {device.describe_status()}")
        violations.append(
            f"G13, BR6: 40 s after a restart, with a hub connected, a write returns {device.send_value('later')}"
        )
    return violations


run_scenario(check_view)
