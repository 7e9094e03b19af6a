"""G13, BR1, BR6, O1: devices must converge with the majority after their hub was removed.

A hub, a tablet of its site, and one tablet in each of five camps are down. An admin removes the hub. All those
machines then start again. There is no proxy and no partition, and the tablets have the address of every hub.
With --control, the removed hub stays down.
"""

import signal
import time

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until

CONVERGENCE_TIMEOUT = 150


def check_convergence(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(5)]
    removed_hub = hubs[-1]
    # Sites spread themselves evenly over the hubs, so one of the five camps prefers the removed hub.
    tablets = [cluster.create_node(f"tablet-{index}", site=f"camp-{index}") for index in range(5)]
    tablets.append(cluster.create_node("local-tablet", site=removed_hub.site))
    roles = {hub: ("confirmer", "writer") for hub in hubs[1:]} | {tablet: ("writer",) for tablet in tablets}
    cluster.start_database(hubs[0], roles, "--planned-hubs", "5")

    for node in [*tablets, removed_hub]:
        node.stop_process(signal.SIGKILL)
    hubs[0].run_command("member", "remove", removed_hub.name)
    expected_length = hubs[0].send_value("after-removal", wait="confirmed", timeout_ms=20000)[1]["position"] + 1
    if not IS_CONTROL:
        removed_hub.start_process()
        time.sleep(3)
    writes = {}
    for tablet in tablets:
        tablet.start_process()
        writes[tablet] = tablet.send_value(tablet.name)[1]["id"]

    def is_converged(tablet):
        receipt = tablet.get_json(f"/v1/operations/{writes[tablet]}")
        return receipt["status"] == "confirmed" and receipt["confirmed_length"] >= expected_length

    poll_until(lambda: all(map(is_converged, tablets)), CONVERGENCE_TIMEOUT, 1)
    print(hubs[0].describe_status())
    return [
        f"no convergence within {CONVERGENCE_TIMEOUT} s on {tablet.describe_status()}"
        for tablet in tablets
        if not is_converged(tablet)
    ]


run_mesh_scenario(check_convergence, uses_proxies=False)
