"""N5, BR1: TCP is used where UDP is blocked.

The firewall of a camp's uplink (600 ms) classifies each UDP flow by its first 3 packets in each direction, and drops the
rest of it. TCP is not affected. --control drops all UDP packets instead.
"""

import os
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    put_and_wait,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
)


def run_test(network):
    hubs = start_packet_hubs(network, 3)
    tablet = start_packet_device(network, hubs[0], "tablet", "camp")
    tablet.stop_process()
    options = {"delay": 0.3, "max_udp_flow_packets": 0 if IS_CONTROL else int(os.environ.get("PACKET_COUNT", "3"))}
    network.set_links([tablet], hubs, Direction(kbit=512, **options), Direction(kbit=2000, **options))
    started_at = time.monotonic()
    receipt = put_and_wait(tablet.start_process(), "report", 200000, os.urandom(1500).hex())
    log = tablet.log_path.read_text().split("node started")[-1]
    print(f"after {time.monotonic() - started_at:.0f} s:", receipt["status"], tablet.describe_status())
    print("uplinks:", {transport: log.count(f'transport="{transport}"') for transport in ["QUIC", "TCP"]})
    if receipt["status"] != "confirmed":
        return "a write is not confirmed after 200 s, although TCP reaches all hubs"


run_packet_scenario(run_test)
