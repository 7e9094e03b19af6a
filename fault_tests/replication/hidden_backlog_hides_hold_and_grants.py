"""Devices on one LAN enforce each other's holds and grant each other shares, however slow their uplink is.

An admin's tablet first saves 20 photographs, whose upload takes minutes. With --returning it saves them offline, and with
--no-hold it writes no hold afterwards. With --control, it saves no photograph.
"""

import os
import sys

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import stop_nodes
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import Direction, run_packet_scenario, start_packet_device, start_packet_hubs
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until

UPLINK_KBIT = 32
IS_RETURNING = "--returning" in sys.argv


def write_photos(tablet):
    if not IS_CONTROL:
        values = [os.urandom(30_000).hex() for _ in range(20)]
        tablet.write_operations([{"type": "kv.put", "key": f"photo/{value[:8]}", "value": value} for value in values])


def check_lan(network):
    (hub,) = start_packet_hubs(network)
    neighbor = start_packet_device(network, hub, "neighbor", "north")
    tablet = start_packet_device(network, hub, "tablet", "north", peers=[neighbor])
    hub.add_member(tablet, "writer", "admin")
    hub.confirm_operations(
        build_protection("morphine"),
        build_stock("receive", "north", "morphine", 100),
        build_stock("receive", "north", "insulin", 100, lot="A"),
    )
    wait_until(lambda: len(hub.get_reserved_quantities(view="confirmed")) == 2, "the shares")
    wait_for_convergence([hub, neighbor, tablet])
    stop_nodes([neighbor, tablet])
    network.set_links([neighbor, tablet], [hub], *(Direction(delay=0.3, kbit=UPLINK_KBIT) for _ in range(2)))
    if IS_RETURNING:
        network.block_links([tablet], [hub, neighbor])
        write_photos(tablet.start_process().wait_until_ready(needs_quorum=False))
        tablet.stop_process()
        network.set_links([tablet], [neighbor])
    neighbor.start_process().wait_until_ready()
    tablet.start_process(peers=[neighbor]).wait_until_ready()
    wait_until(lambda: any(peer["name"] == "neighbor" for peer in tablet.get_status()["peers"]), "the link on the LAN")
    if not IS_RETURNING:
        write_photos(tablet)

    if "--no-hold" not in sys.argv:
        tablet.write_applied({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "A"})
        poll_until(lambda: neighbor.list_items("/v1/holds"), 30)
        status, body = neighbor.send_operation(build_stock("issue", "north", "insulin", 1, lot="A"))
        check_condition(status == 409, f"the neighbor refuses the held lot: {status} {body}")
    status, body = neighbor.send_operation(build_stock("issue", "north", "morphine", 80))
    check_condition(status == 200, f"the neighbor gets the tablet's share: {status} {body}")


run_packet_scenario(check_lan)
