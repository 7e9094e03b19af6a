"""G4, api.md Corrections: a conflict that a device lists can be corrected on that device.

Two offline devices issue the same stock, which leaves an open conflict. Two generations of logs pass, and a device
installs a snapshot. With --control, no generation passes. See `LogAging` for --process-starts.
"""

from fault_tests.harness.aging import LogAging
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def check_correction(cluster):
    hub = cluster.create_node("hub-0")
    first, second, clerk = (cluster.create_node(name) for name in ["north-1", "south-1", "north-2"])
    aging = LogAging(cluster, hub)
    cluster.start_database(hub, {first: ("writer",), second: ("writer",)})
    build_movement = lambda kind, quantity: {
        "type": f"stock.{kind}",
        "site": "north",
        "item": "insulin",
        "quantity": quantity,
    }
    hub.write_operation(build_movement("receive", 10), wait="confirmed")
    cluster.wait_until_synchronized(hub, [first, second])
    cluster.network.partition_nodes([second], cluster.nodes)
    conflict_id = second.write_operation(build_movement("issue", 7))["id"]
    first.write_operation(build_movement("issue", 8), wait="confirmed")
    cluster.network.heal_partitions()
    wait_until(lambda: hub.find_receipt(conflict_id).get("status") == "confirmed", "the conflict")

    if not IS_CONTROL:
        aging.retire_logs(first)
    aging.enrol_from_snapshot(clerk, "writer")
    if [group["id"] for group in clerk.get_json("/v1/conflict-groups")["items"]] != [conflict_id]:
        raise RuntimeError(f"{clerk} does not list the conflict {conflict_id}")

    violations = []
    result = clerk.run_command("conflicts", "correct", conflict_id, check=False)
    if result.returncode:
        violations.append(
            f"`kumo conflicts correct` of the listed conflict exited with {result.returncode}: {result.stderr.strip()}"
        )
    status_code, response = clerk.send_request("POST", f"/v1/conflict-groups/{conflict_id}/correct?wait=confirmed", {})
    if status_code != 200:
        violations.append(f"POST /v1/conflict-groups/ID/correct returned {status_code}: {response['error']}")
    return violations


run_mesh_scenario(check_correction)
