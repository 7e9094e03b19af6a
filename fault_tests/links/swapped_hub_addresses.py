"""N6, N4, G13: nodes follow a change of their IP addresses, and a majority that can reach each other confirms.

Two of three hubs restart with each other's IP address, as after new DHCP leases. Later the third hub stops.
--control gives the two hubs two unused IP addresses instead.
"""

import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import PacketNode, put_and_wait, run_packet_scenario, start_packet_hubs


def run_test(network):
    first, second, third = start_packet_hubs(network, 3)
    put_and_wait(first, "before", 8000)
    time.sleep(2)
    second.stop_process()
    third.stop_process()
    address_owners = (
        [PacketNode(network, "unused-1"), PacketNode(network, "unused-2")] if IS_CONTROL else [third, second]
    )
    peer_arguments = [f"--peer={owner.address}" for owner in address_owners]
    for hub, owner in zip([second, third], address_owners):
        hub.start_process("--listen", f"{owner.host}:{owner.peer_port}", "--advertise", owner.address, *peer_arguments)
    for hub in [second, third]:
        hub.wait_until_ready()
        assert put_and_wait(hub, f"moved-{hub.name}", 20000)["status"] == "confirmed"
    time.sleep(20)
    print("with all hubs running:", *(hub.describe_status() for hub in [first, second, third]), sep="\n")
    first.stop_process()
    receipt = put_and_wait(second, "after", 150000)
    print("without hub-0:", *(hub.describe_status() for hub in [second, third]), sep="\n")
    print("confirmer states:", [hub.get_status()["confirmer_state"] for hub in [second, third]])
    if receipt["status"] != "confirmed":
        return "two current hubs of three have each other's address as --peer, and confirm nothing in 150 s"


run_packet_scenario(run_test)
