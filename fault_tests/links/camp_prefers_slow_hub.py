"""A camp leaves a hub whose own uplink has 64 kbit/s. --control makes the camp's link that slow, and requires that it stays."""

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
    write_random_values,
)
from fault_tests.harness.waiting import wait_until


def get_hub_name(device):
    return next((peer["name"] for peer in device.get_status()["peers"] if peer["kind"] == "upstream"), None)


def run_test(network):
    hubs = start_packet_hubs(network, 3)
    tablet = start_packet_device(network, hubs[0], "tablet", "camp", peers=hubs)
    name = get_hub_name(tablet)
    other_hubs = [hub for hub in hubs if hub.name != name]
    slow_hubs = [hub for hub in hubs if hub.name == name]
    sources, destinations = (hubs, [tablet]) if IS_CONTROL else (slow_hubs, [*other_hubs, tablet])
    network.set_links(sources, destinations, Direction(0.03, 64), Direction(0.03, 2000))
    key = write_random_values(other_hubs[0], 240_000)
    wait_until(lambda: tablet.has_key(key), "the download", 180)
    if (get_hub_name(tablet) == name) != IS_CONTROL:
        return f"the camp started on {name}, and ends on {get_hub_name(tablet)}"


run_packet_scenario(run_test)
