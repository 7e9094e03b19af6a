"""N4, N7: without a quorum, all nodes that can reach each other become connected, and one --peer is enough.

The database has 100 devices. Two of them, in different sites, have been linked to the hub, which then stops.
They have the two largest keys. --control uses the two smallest keys instead.
"""

import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import PacketNode, run_packet_scenario, start_packet_hubs
from fault_tests.harness.waiting import poll_until


def run_test(network):
    (hub,) = start_packet_hubs(network)
    devices = [PacketNode(network, f"tablet-{index}", f"camp-{index}").initialize(hub) for index in range(100)]
    members = [{"name": device.name, "public_key": device.public_key, "roles": ["writer"]} for device in devices]
    assert hub.send_request("POST", "/v1/members", members)[0] == 200
    first, second = sorted(devices, key=lambda device: device.public_key, reverse=not IS_CONTROL)[:2]
    for device in [first, second]:
        device.start_process().wait_until_ready()
    time.sleep(5)
    hub.stop_process()
    first.put_value("from-first")
    second.put_value("from-second")
    started_at = time.monotonic()
    has_merged = poll_until(lambda: first.has_key("from-second") and second.has_key("from-first"), 240, 0.5)
    print(f"after {time.monotonic() - started_at:.0f} s:", first.describe_status(), second.describe_status(), sep="\n")
    print(
        "the first device stores the second one's address:",
        second.address.encode() in (first.directory / "data/addresses").read_bytes(),
    )
    if not has_merged:
        return "two devices that can dial each other have no link after 240 s"


run_packet_scenario(run_test)
