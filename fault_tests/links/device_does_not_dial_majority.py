"""N4, BR5, BR6, O1: a device connects to a reachable majority, however long an earlier outage was.

Five of nine hubs are stopped for 150 s, and a tablet stays with the other four. Those four are then stopped, and the five
start and have a quorum. There is no proxy. With --control, the first outage lasts 5 s.
"""

import signal
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL

OUTAGE_SECONDS, CONFIRMATION_TIMEOUT = 5 if IS_CONTROL else 150, 60


def check_reconnection(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(9)]
    tablet = cluster.create_node("tablet", site="camp-0")
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]}
    cluster.start_database(hubs[0], {**roles, tablet: ("writer",)}, "--planned-hubs", "9")
    majority, minority = hubs[:5], hubs[5:]

    for hub in majority:
        hub.stop_process(signal.SIGKILL)
    time.sleep(OUTAGE_SECONDS)
    for hub in minority:
        hub.stop_process(signal.SIGKILL)
    for hub in majority:
        hub.start_process()
    for hub in majority:
        hub.wait_until_ready()

    started_at = time.monotonic()
    receipt = tablet.send_value(
        "from-tablet", wait="confirmed" if CONFIRMATION_TIMEOUT * 1000 else None, timeout_ms=CONFIRMATION_TIMEOUT * 1000
    )[1]
    print(f"the write is {receipt['status']} after {time.monotonic() - started_at:.0f} s;", hubs[0].describe_status())
    return [] if receipt["status"] == "confirmed" else [f"no link to the majority on {tablet.describe_status()}"]


run_mesh_scenario(check_reconnection, uses_proxies=False)
