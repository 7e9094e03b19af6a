"""BR1, N4, N6: two members without a hub exchange their entries, and an interrupted transfer resumes.

A camp's tablet goes offline. The hub then confirms 3.5 MB of incompressible values, and enrols a truck's tablet. The truck
meets the camp on a loss-free 256 kbit/s link, which carries those values in about 90 s.
--control enrols the truck's tablet before the camp goes offline.
"""

import base64
import os
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    PacketNode,
    put_and_wait,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
)
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(network):
    (hub,) = start_packet_hubs(network)
    camp, truck = (
        start_packet_device(network, hub, "camp-1", "camp"),
        PacketNode(network, "truck-1", "truck").initialize(hub),
    )
    if IS_CONTROL:
        hub.add_member(truck, "writer")
    assert put_and_wait(camp, "before", 8000)["status"] == "confirmed"
    network.block_links([camp], [hub, truck])
    wait_until(lambda: not camp.get_status()["peers"], "the end of the camp's link")
    camp.put_value("from-camp")
    hub.write_operations(
        [
            {"type": "kv.put", "key": f"photo/{index}", "value": base64.b64encode(os.urandom(48000)).decode()}
            for index in range(55)
        ],
        wait="confirmed",
    )
    if not IS_CONTROL:
        hub.add_member(truck, "writer")
    put_and_wait(truck.start_process(peers=[camp]).wait_until_ready(), "from-truck", 8000)
    hub.stop_process()
    radio = Direction(delay=0.005, kbit=256)
    network.set_links([truck], [camp], radio, Direction(delay=0.005, kbit=256))
    started_at = time.monotonic()
    has_merged = poll_until(lambda: camp.has_key("from-truck") and truck.has_key("from-camp"), 250, 0.5)
    print(
        f"after {time.monotonic() - started_at:.0f} s and {radio.byte_count} bytes:",
        camp.describe_status(),
        truck.describe_status(),
        sep="\n",
    )
    if not has_merged:
        return f"the camp has the truck's write: {camp.has_key('from-truck')}; the truck has the camp's: {truck.has_key('from-camp')}"


run_packet_scenario(run_test)
