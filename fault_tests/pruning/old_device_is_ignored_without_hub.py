"""BR6, BR4 (K64): two linked devices without a hub show each other's writes, however long one of them was away.

A tablet writes offline. Two generations of logs pass, and a second tablet of its camp installs a snapshot. The tablets
then meet while no hub is reachable, and each writes. With --control, no generation passes.
"""

from fault_tests.harness.aged_support import (
    IS_CONTROL,
    poll_until,
    restart_node,
    run_scenario,
    shorten_generations,
    wait_until,
    wait_until_confirmed,
    write_filler_entries,
)


def check_merge(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("south-1", "south")
    old, new = cluster.create_node("north-1", "north"), cluster.create_node("north-2", "north")
    cluster.start_database(hub, {old: ("writer",), other: ("writer",)})
    new.initialize_directory(hub)
    hub.set_roles(new, "writer")
    cluster.wait_until_synchronized(hub, [old])
    cluster.network.partition_nodes([old], cluster.nodes)
    entry_id = old.put_value("backlog")["id"]
    if not IS_CONTROL:
        shorten_generations(hub)
    for _ in range(5):
        restart_node(other)
        other.wait_until_ready()
        other.put_value("started", 20000)
    write_filler_entries(hub, 200000)
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 196608, "the newest snapshot")
    new.start_process()
    cluster.wait_until_synchronized(hub, [new])

    cluster.network.heal_partitions()
    cluster.network.partition_nodes([old, new], [hub, other])
    new.put_value("recent")
    has_value = lambda node, key: node.send_request("GET", f"/v1/kv/{key}")[0] == 200
    poll_until(lambda: has_value(new, "backlog") and has_value(old, "recent"), 45)
    violations = [
        f"{node} lacks the value {key!r} after 45 s: {node.describe_status()}"
        for node, key in [(new, "backlog"), (old, "recent")]
        if not has_value(node, key)
    ]
    cluster.network.heal_partitions()
    wait_until_confirmed(hub, entry_id)
    return violations


run_scenario(check_merge)
