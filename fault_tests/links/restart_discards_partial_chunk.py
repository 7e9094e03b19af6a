"""A new device that is switched on for less time than one snapshot chunk takes still gets its first view.

Each of the device's processes can download about a third of the view. With --control, the device is not restarted.
"""

from fault_tests.harness.aging import SNAPSHOT_INTERVAL
from fault_tests.harness.downloads import wait_for_newest_snapshot, write_batches
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    PacketNode,
    run_packet_scenario,
    start_packet_hubs,
    write_random_values,
)
from fault_tests.harness.waiting import wait_until

VIEW_BYTES = 750_000
SESSION_BYTES, SESSION_COUNT = 350_000, 6


def check_download(network):
    [hub] = start_packet_hubs(network)
    tablet = PacketNode(network, "tablet", "camp").initialize(hub)
    hub.add_member(tablet, "writer")
    # The overwritten values make the history larger than the snapshot.
    for _ in range(4):
        key = write_random_values(hub, VIEW_BYTES)
    receipt = {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 1}
    write_batches(hub, [receipt] * SNAPSHOT_INTERVAL)
    wait_for_newest_snapshot(hub)
    downlink = Direction(0.05, 512)
    network.set_links([tablet], [hub], Direction(0.05, 512), downlink)
    tablet.start_process()
    for session_number in range(1, SESSION_COUNT + 1):
        limit = session_number * SESSION_BYTES
        wait_until(lambda: tablet.has_key(key) or downlink.byte_count >= limit, "the end of the download", 60)
        if tablet.has_key(key):
            print(f"the view took {downlink.byte_count} bytes")
            return []
        if not IS_CONTROL:
            tablet.stop_process()
            tablet.start_process()
    return [f"the tablet has no view of {VIEW_BYTES} bytes after {downlink.byte_count} bytes"]


run_packet_scenario(check_download)
