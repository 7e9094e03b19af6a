"""A device whose clock is one hour behind keeps writing while it merges a large unconfirmed tail (G29, BR10).

`--control` leaves its clock correct.
"""

import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

BACKLOG_ENTRY_COUNT = 2_000_000
MAX_WRITE_SECONDS = 2


def check_write_latency(root):
    (hub,) = start_proxied_hubs(root)
    source = start_proxied_device(root, "source", [hub], site="camp")
    device = start_proxied_device(root, "tablet", [hub], site="camp", other_peers=[source])
    source.wait_for_confirmed_length(hub.get_status()["confirmed_length"])
    hub.stop_process()
    device.set_connected(False)
    put_rows(source, "row", BACKLOG_ENTRY_COUNT, value_bytes=100, wait=None)
    device.send_request("PUT", "/v1/clock", {"offset_seconds": 0 if IS_CONTROL else -3600})

    device.set_connected(True)
    started_at, latencies, length = time.monotonic(), [], 0
    while length < BACKLOG_ENTRY_COUNT and time.monotonic() - started_at < 180:
        sent_at = time.monotonic()
        length = device.send_value("own")[1]["length"]
        latencies.append(time.monotonic() - sent_at)
        time.sleep(0.1)
    print(
        f"merge_seconds: {time.monotonic() - started_at:.1f}, length: {length}, max_write_seconds: {max(latencies):.2f}"
    )
    if max(latencies) > MAX_WRITE_SECONDS:
        return [f"G29: a write waited {max(latencies):.1f} s for the merge"]
    return [] if length >= BACKLOG_ENTRY_COUNT else [f"G10: the view has {length} entries after 180 s"]


run_scenario(check_write_latency)
