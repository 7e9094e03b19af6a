"""A hub sends a step only if that is smaller than the entries that it replaces.

A camp and its hub each save 3.75 MB of new, incompressible values at once. With --control, the camp saves none.
"""

from fault_tests.harness.aging import generate_text
from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import Direction, run_packet_scenario, start_packet_device, start_packet_hubs
from fault_tests.harness.scenario import check_condition

VALUE_COUNT, VALUE_BYTES = 125, 30_000


def write_photos(node):
    for start in range(0, VALUE_COUNT, 25):
        keys = [f"{node}/{index}" for index in range(start, start + 25)]
        node.write_operations(
            [{"type": "kv.put", "key": key, "value": generate_text(VALUE_BYTES * 4 // 3)} for key in keys]
        )


def check_download(network):
    (hub,) = start_packet_hubs(network)
    device = start_packet_device(network, hub, "tablet", "north").stop_process()
    upload, download = Direction(delay=0.1, kbit=1000), Direction(delay=0.1, kbit=1000)
    network.set_links([device], [hub], upload, download)
    device.start_process().wait_until_ready()
    for node in [hub] if IS_CONTROL else [device, hub]:
        write_photos(node)
    wait_for_convergence([hub, device], 200)
    ratio = download.byte_count / (VALUE_COUNT * VALUE_BYTES)
    check_condition(ratio < 1.5, f"the camp has downloaded {ratio:.2f} times the bytes of the hub's values")


run_packet_scenario(check_download)
