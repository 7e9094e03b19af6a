"""G4, O15, N6, BR1: a removed writer's saved entries are ordered, and an interrupted transfer resumes.

A tablet saves 2 MB of incompressible values offline, and is removed meanwhile. It returns on a loss-free uplink of
128 kbit/s, which carries them in about 100 s. --control does not remove the tablet.
"""

import base64
import os
import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import Direction, run_packet_scenario, start_packet_device, start_packet_hubs
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(network):
    (hub,) = start_packet_hubs(network)
    tablet = start_packet_device(network, hub, "tablet", "camp")
    network.block_links([tablet], [hub])
    wait_until(lambda: not tablet.get_status()["peers"], "the end of the tablet's link")
    ids = [
        tablet.put_value(f"photo/{index}", base64.b64encode(os.urandom(48000)).decode())["id"] for index in range(32)
    ]
    if not IS_CONTROL:
        hub.run_command("member", "remove", "tablet")
    uplink = Direction(delay=0.3, kbit=128)
    network.set_links([tablet], [hub], uplink, Direction(delay=0.3, kbit=2000))

    def count_ordered():
        return sum(hub.send_request("GET", f"/v1/operations/{entry_id}")[0] == 200 for entry_id in ids)

    started_at = time.monotonic()
    poll_until(lambda: count_ordered() == len(ids), 260, 2)
    print(
        f"after {time.monotonic() - started_at:.0f} s and {uplink.byte_count} uploaded bytes, the hub has {count_ordered()} of {len(ids)} writes"
    )
    print(hub.describe_status(), tablet.describe_status(), sep="\n")
    if count_ordered() < len(ids):
        return f"{len(ids) - count_ordered()} saved writes are not ordered"


run_packet_scenario(run_test)
