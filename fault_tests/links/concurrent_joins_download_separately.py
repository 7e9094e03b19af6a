"""Tablets of one site that run `kumo join` together download the view over their uplink once. --control joins only one."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from fault_tests.harness.access import create_invitation
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    PacketNode,
    put_and_wait,
    run_packet_scenario,
    start_packet_hubs,
    write_random_values,
)

VIEW_BYTES = 1_500_000


def run_test(network):
    [hub] = start_packet_hubs(network)
    write_random_values(hub, VIEW_BYTES)
    put_and_wait(hub, "last", 60_000)
    tablets = [PacketNode(network, f"tablet-{index}", "camp") for index in range(1 if IS_CONTROL else 4)]
    tokens = {tablet: create_invitation(hub, tablet.name) for tablet in tablets}
    downlink = Direction(0.3, 2000)
    # An invitation is redeemed from this IP, whatever --listen says.
    network.set_links([*tablets, SimpleNamespace(host="127.0.0.1")], [hub], Direction(0.3, 512), downlink)

    def join_database(tablet):
        peer_flags = [f"--peer=camp={other.address}" for other in tablets if other is not tablet]
        tablet.run_command("join", tokens[tablet], *tablet.list_network_flags(), *peer_flags)

    list(ThreadPoolExecutor(len(tablets)).map(join_database, tablets))
    copy_count = downlink.byte_count / VIEW_BYTES
    print(f"the uplink carried {copy_count:.1f} copies")
    if copy_count > 2:
        return f"expected at most 2 copies of the view on the uplink, got {copy_count:.1f}"


run_packet_scenario(run_test)
