"""One 4 KiB block of a sealed history segment returns EIO on one of three hubs, from before its start (G13, G30, O11).

Needs root, a loop device and e2fsprogs. `--control` flips a bit at the same offset instead.
"""

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume, flip_bit
from fault_tests.harness.waiting import poll_until


def check_repair(root):
    hubs = start_proxied_hubs(root, 3, lambda name: Volume(root / "volume", 128, "ext4") if name == "hub-2" else None)
    hub = hubs[2]
    device = start_proxied_device(root, "tablet", hubs).stop_process()
    for _ in range(12):
        length = put_rows(hubs[0], "row", 3000, value_bytes=300)["confirmed_length"]
    hub.wait_for_confirmed_length(length)
    hub.stop_process()
    path = max(hub.data_directory.glob("history/*.sealed"), key=lambda path: path.stat().st_size)
    offset = path.stat().st_size // 2
    if IS_CONTROL:
        flip_bit(path, offset)
    else:
        hub.volume.make_block_unreadable(path, offset)
    hub.start_process().wait_until_ready()
    for proxy in device.proxies:  # The device selects the damaged hub, and can then reach all three.
        proxy.set_open(proxy.site == hub.site)
    device.start_process().wait_until_ready().set_connected(True)

    def list_errors():
        responses = (
            hub.send_request("GET", f"/v1/history?from={position}&limit=1") for position in range(0, length, 1000)
        )
        return [(code, body["error"]["message"]) for code, body in responses if code != 200]

    poll_until(lambda: not list_errors() and device.get_status()["confirmed_length"] >= length, 120)
    print(f"{hub.describe_status()}\n{device.describe_status()}")
    violations = [
        f"G13, G30: the history is unreadable after 120 s with two intact peers: {error}" for error in list_errors()[:1]
    ]
    if (device_length := device.get_status()["confirmed_length"]) < length:
        violations.append(
            f"G13: a device that can reach all hubs has confirmed_length {device_length} of {length} after 120 s"
        )
    return violations


run_scenario(check_repair)
