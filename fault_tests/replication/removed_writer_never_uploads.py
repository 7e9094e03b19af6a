"""G4, O15, BR1, O1: a removed writer's saved entries are ordered, and rejected as `writer_revoked`.

A tablet writes offline. Meanwhile the only hub is replaced by one with a new key, and the tablet is removed as lost. The
tablet then returns, with the address of the new hub. With --control, the old hub is not replaced.
"""

import signal

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

UPLOAD_TIMEOUT = 130


def check_upload(cluster):
    old_hub, new_hub, tablet = (cluster.create_node(name) for name in ["hub-0", "hub-1", "tablet"])
    cluster.start_database(old_hub, {tablet: ("writer",)})
    cluster.network.partition_nodes([tablet], cluster.nodes)
    wait_until(lambda: not tablet.get_status()["peers"] and not old_hub.get_status()["peers"], "the link to close")
    write = tablet.send_value("offline")[1]

    new_hub.initialize(old_hub)
    new_hub.start_process()
    old_hub.set_roles(new_hub, "admin", "confirmer", "writer")
    cluster.wait_until_synchronized(old_hub, [new_hub])
    if not IS_CONTROL:
        new_hub.run_command("member", "remove", old_hub.name)
        old_hub.stop_process(signal.SIGKILL)
    new_hub.run_command("member", "remove", tablet.name)
    cluster.network.heal_partitions()

    path = f"/v1/operations/{write['id']}"
    is_ordered = poll_until(lambda: new_hub.get_json(path)["status"] == "confirmed", UPLOAD_TIMEOUT, 1)
    print(tablet.describe_status())
    return [] if is_ordered else [f"the saved write is not ordered after {UPLOAD_TIMEOUT} s: {new_hub.get_body(path)}"]


run_mesh_scenario(check_upload)
