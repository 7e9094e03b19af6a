"""G24, O19: a removed device uploads its writes through a member, and learns that they are rejected.

An offline tablet is removed, and its replacement is enrolled. The tablet returns to the camp, where only the replacement
has an uplink. With --control, that device was enrolled before the tablet went offline.
"""

from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def check_upload(cluster):
    hub, tablet, relay = (
        cluster.create_node("hub-0"),
        cluster.create_node("tablet", "north"),
        cluster.create_node("replacement", "north"),
    )
    cluster.start_database(hub, {tablet: ("writer",), **({relay: ("writer",)} if IS_CONTROL else {})})
    cluster.network.partition_nodes([tablet], cluster.nodes)
    write = tablet.send_value("backlog")[1]
    hub.run_command("member", "remove", tablet.name)
    if not IS_CONTROL:
        relay.initialize(hub)
        hub.set_roles(relay, "writer")
        relay.start_process()
    cluster.wait_until_synchronized(hub, [relay])

    cluster.network.blocked -= {(tablet, relay), (relay, tablet)}
    if poll_until(lambda: tablet.find_receipt(write["id"]).get("reason") == "writer_revoked", 90, 0.5):
        return []
    print(tablet.describe_status(), relay.describe_status(), "a new write:", tablet.send_value("later")[1], sep="\n")
    return [
        f"after 90 s, the tablet shows {tablet.find_receipt(write['id'])}, and the hub {hub.find_receipt(write['id'])}"
    ]


run_mesh_scenario(check_upload)
