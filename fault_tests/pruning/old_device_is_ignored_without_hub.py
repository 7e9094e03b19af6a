"""BR6, BR4 (K64): two linked devices without a hub show each other's writes, however long one of them was away.

A tablet writes offline. Two generations of logs pass, and a second tablet of its camp installs a snapshot. The tablets
then meet while no hub is reachable, and each writes. With --control, no generation passes.
"""

from fault_tests.harness.aging import shorten_generations, write_filler_entries
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until


def check_merge(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("south-1", "south")
    old, new = cluster.create_node("north-1", "north"), cluster.create_node("north-2", "north")
    cluster.start_database(hub, {old: ("writer",), other: ("writer",)})
    new.initialize(hub)
    hub.set_roles(new, "writer")
    cluster.wait_until_synchronized(hub, [old])
    cluster.network.partition_nodes([old], cluster.nodes)
    entry_id = old.send_value("backlog")[1]["id"]
    if not IS_CONTROL:
        shorten_generations(hub)
    for _ in range(5):
        restart_node(other)
        other.wait_until_ready()
        other.send_value("started", wait="confirmed", timeout_ms=20000)
    write_filler_entries(hub, 200000)
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 196608, "the newest snapshot")
    new.start_process()
    cluster.wait_until_synchronized(hub, [new])

    cluster.network.heal_partitions()
    cluster.network.partition_nodes([old, new], [hub, other])
    new.send_value("recent")
    has_value = lambda node, key: node.send_request("GET", f"/v1/kv/{key}")[0] == 200
    poll_until(lambda: has_value(new, "backlog") and has_value(old, "recent"), 45)
    violations = [
        f"{node} lacks the value {key!r} after 45 s: {node.describe_status()}"
        for node, key in [(new, "backlog"), (old, "recent")]
        if not has_value(node, key)
    ]
    cluster.network.heal_partitions()
    hub.wait_until_confirmed(entry_id)
    return violations


run_mesh_scenario(check_merge)
