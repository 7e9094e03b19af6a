"""docs/api.md, Corrections: the response has no receipt only if the conflict is closed. An unknown id is an error.

A device that has forgotten old logs corrects an id with a mistyped log. With --control, no generation of logs passes.
"""

from fault_tests.harness.aging import retire_logs, shorten_generations, start_device_from_snapshot
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL


def check_correction(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("other", "south")
    tablet = cluster.create_node("tablet", "north")
    cluster.start_database(hub, {other: ("writer",)})
    if not IS_CONTROL:
        shorten_generations(hub)
    retire_logs(cluster, other)
    start_device_from_snapshot(cluster, hub, tablet)
    row = {"site": "north", "item": "rice", "quantity": 10}
    hub.write_operation({"type": "stock.receive", **row}, wait="confirmed")
    cluster.wait_until_synchronized(hub, [other])
    cluster.network.partition_nodes([other], cluster.nodes)
    conflict_id = other.write_operation({"type": "stock.issue", **row})["id"]
    hub.write_operation({"type": "stock.issue", **row}, wait="confirmed")
    cluster.network.heal_partitions()
    tablet.wait_until_confirmed(conflict_id)

    mistyped_id = ("1" if conflict_id[0] == "0" else "0") + conflict_id[1:]
    result = tablet.run_command("conflicts", "correct", mistyped_id, "--wait", check=False)
    if [item["id"] for item in tablet.get_json("/v1/conflicts")["items"]] != [conflict_id]:
        raise RuntimeError(f"expected the open conflict {conflict_id}")
    return [] if result.returncode else [f"correcting an id that never existed exits with 0: {result.stdout.strip()}"]


run_mesh_scenario(check_correction)
