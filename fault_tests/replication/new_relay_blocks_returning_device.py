"""G4, G14: a device that has missed a generation of logs merges its backlog once a hub is reachable, also through a relay.

A tablet with a backlog returns after two generations. Only its camp's relay has an uplink, and that relay was enrolled
after the newest snapshot. With --control, it was enrolled before that snapshot. See `LogAging` for --process-starts.
"""

import time

from fault_tests.harness.aging import LogAging
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_backlog(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("other", "south")
    tablet, relay = cluster.create_node("tablet", "north"), cluster.create_node("relay", "north")
    aging = LogAging(cluster, hub)
    cluster.start_database(hub, {other: ("writer",), tablet: ("writer",)})
    cluster.network.partition_nodes([tablet], [hub, other])
    write = tablet.send_value("backlog")[1]
    tablet.stop_process()

    aging.retire_logs(other)
    aging.enrol_from_snapshot(relay, "writer", is_enrolled_first=IS_CONTROL)
    time.sleep(1)
    tablet.start_process()
    if poll_until(lambda: tablet.find_receipt(write["id"]).get("status") == "confirmed", 90, 0.5):
        return []
    if not relay.get_status()["quorum"]:
        raise RuntimeError("the relay has no quorum")
    print(tablet.describe_status(), relay.describe_status(), sep="\n")
    return [f"the tablet's write {write['id']} is not confirmed after 90 s beside a relay with a quorum"]


run_mesh_scenario(check_backlog)
