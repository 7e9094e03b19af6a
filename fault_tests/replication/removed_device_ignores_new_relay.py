"""G24, O19: a removed device uploads its writes through a member, and learns that they are rejected.

An offline tablet is removed, and its replacement is enrolled. The tablet returns to the camp, where only the replacement
has an uplink. With --control, that device was enrolled before the tablet went offline.
"""

from fault_tests.harness.core_support import IS_CONTROL, poll_until, run_scenario


def check_upload(cluster):
    hub, tablet, relay = (
        cluster.create_node("hub-0"),
        cluster.create_node("tablet", "north"),
        cluster.create_node("replacement", "north"),
    )
    cluster.start_database(hub, {tablet: ("writer",), **({relay: ("writer",)} if IS_CONTROL else {})})
    cluster.network.partition_nodes([tablet], cluster.nodes)
    write = tablet.put_value("backlog")
    hub.run_command("member", "remove", tablet.name)
    if not IS_CONTROL:
        relay.initialize_directory(hub)
        hub.set_roles(relay, "writer")
        relay.start_process()
    cluster.wait_until_synchronized(hub, [relay])

    cluster.network.blocked -= {(tablet, relay), (relay, tablet)}
    if poll_until(lambda: tablet.get_receipt(write["id"])["reason"] == "writer_revoked", 90, 0.5):
        return []
    print(tablet.describe_status(), relay.describe_status(), "a new write:", tablet.put_value("later"), sep="\n")
    return [
        f"after 90 s, the tablet shows {tablet.get_receipt(write['id'])}, and the hub {hub.get_receipt(write['id'])}"
    ]


run_scenario(check_upload)
