"""N6, G13, BR12: a snapshot download makes progress on a slow link, and resumes after an interruption.

The view has six 64 KB values of incompressible text (base64), and a new device downloads the 290 KB snapshot.

Default: the link has 28 kbit/s and no loss. --control uses 64 kbit/s.
--outages: the link has 256 kbit/s, blocks UDP, and works for 6 s in every 20. --control leaves the outages out.
"""

import base64
import os
import sys
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import Direction, PacketNode, run_packet_scenario, start_packet_hubs
from fault_tests.harness.waiting import poll_until, wait_until

HAS_OUTAGES = "--outages" in sys.argv


def run_test(network):
    (hub,) = start_packet_hubs(network)
    hub.write_operations(
        [
            {"type": "kv.put", "key": f"photo/{index}", "value": base64.b64encode(os.urandom(48000)).decode()}
            for index in range(6)
        ],
        wait="confirmed",
    )
    # A hub builds a snapshot after 65,536 entries.
    for count in [10000] * 6 + [5600]:
        hub.write_operations(
            [{"type": "kv.put", "key": "counter", "value": os.urandom(20).hex()} for _ in range(count)],
            wait="confirmed",
        )
    wait_until(lambda: hub.get_status()["snapshot_length"], "a snapshot on the hub")
    device = PacketNode(network, "tablet", "camp").initialize(hub)
    hub.add_member(device, "writer")
    options = {"kbit": 256, "max_udp_bytes": 0} if HAS_OUTAGES else {"kbit": 64 if IS_CONTROL else 28}
    uplink, downlink = Direction(delay=0.3, **options), Direction(delay=0.3, **options)
    network.set_links([device], [hub], uplink, downlink)
    device.start_process()
    started_at = time.monotonic()

    def update_link_and_check_view():
        uplink.is_blocked = downlink.is_blocked = (
            HAS_OUTAGES and not IS_CONTROL and (time.monotonic() - started_at) % 20 > 6
        )
        return device.has_key("photo/5")

    has_view = poll_until(update_link_and_check_view, 260, 0.2)
    print(
        f"after {time.monotonic() - started_at:.0f} s and {downlink.byte_count} downloaded bytes:",
        device.describe_status(),
    )
    print("row streams started:", hub.log_path.read_text().count("sending a row stream"))
    if not has_view:
        return f"the device has no view after downloading {downlink.byte_count} bytes; the snapshot has about 290000"


run_packet_scenario(run_test)
