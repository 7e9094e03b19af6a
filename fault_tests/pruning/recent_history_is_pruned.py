"""G37 (K33): a device that is linked to a hub answers history reads within its last 100,000 entries.

A tablet is off while 200,000 entries are confirmed, and then catches up. With --control, it stays on.
"""

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until


def check_recent_history(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("north-1", "north")
    cluster.start_database(hub, {tablet: ("writer",)})
    if not IS_CONTROL:
        tablet.stop_process()
    for _ in range(20):
        write_filler_entries(hub, 10000)
        cluster.wait_until_synchronized(hub, [tablet] if IS_CONTROL else [])
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 196608, "the newest snapshot")
    write_filler_entries(hub, 1000)
    if not IS_CONTROL:
        tablet.start_process()
    cluster.wait_until_synchronized(hub, [tablet])
    path = f"/v1/history?from={tablet.get_status()['confirmed_length'] - 2000}&limit=1"
    if poll_until(lambda: tablet.send_request("GET", path)[0] == 200, 30):
        return []
    return [
        f"{path} returns {tablet.send_request('GET', path)} after {tablet.get_status()['counters']['snapshot_jumps']} fast-forwards"
    ]


run_mesh_scenario(check_recent_history)
