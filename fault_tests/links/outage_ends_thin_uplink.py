"""A relay with a thin uplink keeps its connection through an outage, and remembers that uplink after a restart.

The uplink has 20 kbit/s, and fails for 20 s. With --control, it does not fail.
"""

import time

from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import (
    Direction,
    put_and_wait,
    run_packet_scenario,
    start_packet_device,
    start_packet_hubs,
    write_random_values,
)
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until

OUTAGE_SECONDS = 20


def count_uplinks(device):
    return device.read_log_end(100_000).count("uplink established")


def check_upload(network):
    hubs = start_packet_hubs(network, 3)
    device = start_packet_device(network, hubs[0], "tablet", "camp", peers=hubs).stop_process()
    directions = [Direction(0.3, 20), Direction(0.3, 20)]
    network.set_links([device], hubs, *directions)
    device.start_process(peers=hubs).wait_until_ready()
    key = write_random_values(device, 21_000)
    wait_until(lambda: hubs[0].has_key(key), "the first upload", 120)
    check_condition((device.data_directory / "uplink").exists(), "the relay has not stored that its uplink is thin")
    # The stored profile makes this connection use QUIC, and one handshake.
    device.stop_process().start_process(peers=hubs).wait_until_ready()
    check_condition(put_and_wait(device, "first", 60_000)["status"] == "confirmed", "the write is not confirmed")
    uplink_count = count_uplinks(device)
    for direction in directions:
        direction.is_blocked = not IS_CONTROL
    device.write_operation({"type": "kv.put", "key": "offline", "value": 1})
    time.sleep(OUTAGE_SECONDS)
    for direction in directions:
        direction.is_blocked = False
    wait_until(lambda: device.has_key("offline", "confirmed"), "the write of the outage", 60)
    check_condition(count_uplinks(device) == uplink_count, "the relay has opened a new uplink after the outage")
    # A connection that outlasts outages must not delay the failover from a lost hub for that long.
    [name] = [peer["name"] for peer in device.get_status()["peers"] if peer["kind"] == "upstream"]
    [hub] = [hub for hub in hubs if hub.name == name]
    network.block_links([device], [hub])
    check_condition(
        put_and_wait(device, "last", 60_000)["status"] == "confirmed", "the relay has not left its lost hub"
    )


run_packet_scenario(check_upload)
