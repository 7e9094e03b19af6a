"""A device has disk space for the compressed chunks of a snapshot, but not for its rows (O1, O2, O16, G6, BR6).

Needs root, for a tmpfs mount. `--control` leaves the disk empty.
"""

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import Volume
from fault_tests.harness.waiting import poll_until, wait_until

FREE_BYTES = 26 << 20  # The chunks take 15 MiB, and the installed rows another 22 MiB.


def check_installation(root):
    (hub,) = start_proxied_hubs(root)
    volume = Volume(root / "volume", 128)
    device = start_proxied_device(root, "tablet", [hub], volume)
    device.send_value("before", wait="confirmed")
    device.set_connected(False)
    for _ in range(4):
        length = put_rows(hub, "row", 70000, value_bytes=300)["confirmed_length"]
    wait_until(lambda: "stored a snapshot confirmed_length=27" in hub.log_path.read_text(), "the hub's last snapshot")
    if not IS_CONTROL:
        volume.fill_volume(FREE_BYTES)
    device.set_connected(True)
    device.wait_until_ready()

    violations = []
    _code, receipt = device.send_value("after", wait="confirmed", timeout_ms=40000)
    status = device.get_status()
    print(f"after 40 s: receipt {receipt}\n{device.describe_status()}\nfree MiB: {volume.get_free_bytes() >> 20}")
    if status["confirmed_length"] < length and not status["problems"] and not status["confirmation_wait"]:
        violations.append(
            f"O1, O2: confirmed_length is {status['confirmed_length']} of {length} after 40 s, and status names no cause"
        )

    device.set_connected(False)
    device.stop_process().start_process()
    poll_until(lambda: device.send_request("GET", "/v1/kv/before")[0] == 200, 30)
    read, write = device.send_request("GET", "/v1/kv/before"), device.send_value("offline")
    print(f"after a restart: read {read}\nwrite {write}\n{device.describe_status()}")
    if read[0] != 200:
        violations.append(f"O16, G6: a read of a confirmed row returns {read[0]} 30 s after a clean restart")
    if write[0] not in (200, 507):
        violations.append(f"BR6, O16: an offline write returns {write[0]}, expected 200 or 507")
    return violations


run_scenario(check_installation)
