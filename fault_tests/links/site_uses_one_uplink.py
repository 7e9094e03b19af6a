"""A site's backlog uses all of its uplinks, and a much faster one becomes the relay's.

Three devices have an uplink of 512 kbit/s each. With --fast, one that is not the relay has 10 Mbit/s. With --download, the
backlog is a hub's. --control puts the devices behind one uplink, and then requires that little is sent twice.
"""

import sys

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
    write_random_values,
)
from fault_tests.harness.waiting import wait_until

BACKLOG_BYTES = 1_500_000
IS_FAST, IS_DOWNLOAD = "--fast" in sys.argv, "--download" in sys.argv


def has_uplink(device):
    return any(peer["name"] == "hub-0" for peer in device.get_status()["peers"])


def run_test(network):
    [hub] = start_packet_hubs(network)
    devices = [start_packet_device(network, hub, f"device-{index}", "camp") for index in range(3)]
    uplinks = []
    for index, device in enumerate(devices):
        device.stop_process()
        kbit = 10_000 if IS_FAST and index == 2 else 512
        uplinks.append(uplinks[0] if IS_CONTROL and uplinks else (Direction(0.3, kbit), Direction(0.3, kbit)))
        network.set_links([device], [hub], *uplinks[-1])
    for device in devices:
        device.start_process(peers=devices).wait_until_ready()
    source, target = (hub, devices[1]) if IS_DOWNLOAD else (devices[1], hub)
    key = write_random_values(source, BACKLOG_BYTES)
    wait_until(lambda: target.has_key(key), "the backlog", 180)
    byte_counts = [uplink[IS_DOWNLOAD].byte_count for uplink in uplinks]
    print("bytes of each uplink:", byte_counts)
    if IS_CONTROL:
        # A coded upload of these values takes 1.36 times their bytes.
        return byte_counts[0] > 1.45 * BACKLOG_BYTES and f"the shared uplink carried {byte_counts[0]} bytes"
    if min(byte_counts[2:] if IS_FAST else byte_counts) < BACKLOG_BYTES / 10:
        return f"expected every useful uplink to carry a part of the backlog, got {byte_counts}"
    if IS_FAST:
        wait_until(lambda: has_uplink(devices[2]), "the fast device to become the relay")


run_packet_scenario(run_test)
