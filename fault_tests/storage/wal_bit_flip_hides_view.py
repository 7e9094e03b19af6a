"""One flipped bit in a compacted WAL frame, which has no entry, makes an offline device refuse all reads and writes (G8, G11).

`--control` flips a bit in the frame of the last offline write instead.
"""

import struct

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import poll_until, wait_until

FRAME_HEADER_BYTES = 20


def check_offline_device(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    put_rows(device, "confirmed", 4000, value_bytes=1000, batch_size=100)
    wait_until(
        lambda: not (device.data_directory / "wal" / f"{0:016x}.wal").exists(),
        "the compaction of the first WAL segment",
    )
    device.set_connected(False)
    put_rows(device, "offline", 20, wait=None, batch_size=1)
    device.stop_process()

    frames = []  # The path, the payload offset and the payload of each frame; see docs/formats/storage.md.
    for path in sorted(device.data_directory.glob("wal/*.wal")):
        content, offset = path.read_bytes(), 0
        while offset < len(content):
            start = offset + FRAME_HEADER_BYTES
            offset = start + struct.unpack_from("<I", content, offset + 4)[0]
            frames.append((path, start, content[start:offset]))
    is_target = (lambda payload: len(payload) > 150) if IS_CONTROL else (lambda payload: b"\0genesis" in payload)
    path, start, payload = [frame for frame in frames if is_target(frame[2])][-1]
    flip_bit(path, start + len(payload) // 2)

    device.start_process()
    poll_until(lambda: device.get_status()["state"] == "ready", 40)
    read, write = device.send_request("GET", "/v1/kv/offline%2F0000000"), device.send_value("later")
    print(device.describe_status())
    return [
        f"G8, G11: the {name} returns {response} with an intact view store and history"
        for name, response in (("read of an intact own write", read), ("next write", write))
        if response[0] != 200
    ]


run_scenario(check_offline_device)
