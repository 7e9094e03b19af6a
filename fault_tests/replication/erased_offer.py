"""BR1, N4, N6: two linked devices without a quorum end up with the same entries.

Two devices of different sites share a 512 kbit/s radio link and reach no hub. While one downloads the other's backlog,
the sender's uplink to the hub works for one second. --control leaves that uplink down.
"""

import base64
import os
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import Direction, run_packet_scenario, start_packet_device, start_packet_hubs
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(network):
    (hub,) = start_packet_hubs(network)
    devices = [start_packet_device(network, hub, f"tablet-{index}", f"camp-{index}") for index in range(2)]
    sender, receiver = sorted(devices, key=lambda device: device.public_key)
    time.sleep(1)
    network.block_links(devices, [hub])
    radio = Direction(delay=0.005, kbit=512)
    network.set_links([sender], [receiver], radio, Direction(delay=0.005, kbit=2000))
    wait_until(
        lambda: [peer["name"] for peer in sender.get_status()["peers"]] == [receiver.name], "a link between the devices"
    )
    sender.write_operations(
        [
            {"type": "kv.put", "key": f"photo/{index}", "value": base64.b64encode(os.urandom(12000)).decode()}
            for index in range(400)
        ]
    )
    wait_until(lambda: radio.byte_count > 100_000, "the start of the transfer")
    if not IS_CONTROL:
        network.set_links([sender], [hub], Direction(delay=0.01, kbit=64), Direction(delay=0.01, kbit=2000))
        wait_until(lambda: sender.get_status()["quorum"], "the sender's uplink")
        network.block_links([sender], [hub])
    started_at = time.monotonic()
    has_merged = poll_until(lambda: receiver.has_key("photo/399"), 200)
    print(
        f"after {time.monotonic() - started_at:.0f} s and {radio.byte_count} bytes:",
        sender.describe_status(),
        receiver.describe_status(),
        sep="\n",
    )
    if not has_merged:
        return "the link is up and idle, and the receiver still lacks entries that the sender has"


run_packet_scenario(run_test)
