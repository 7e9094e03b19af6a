"""L18, L19: a device with a link to a hub reverses and amends an entry that it has pruned.

Another device wrote the entries two generations of logs ago. The tablet has pruned them, or with --fast-forward has skipped
them. With --control, no generation passes.
"""

import sys

from fault_tests.harness.aging import prune_history, retire_logs, shorten_generations, start_device_from_snapshot
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL

IS_FAST_FORWARD = "--fast-forward" in sys.argv


def check_decisions(cluster):
    hub, other = cluster.create_node("hub-0"), cluster.create_node("other", "south")
    tablet = cluster.create_node("tablet", "north")
    cluster.start_database(hub, dict.fromkeys([other] if IS_FAST_FORWARD else [other, tablet], ("writer",)))
    if not IS_CONTROL:
        shorten_generations(hub)
    ids = {}
    for item in ["rice", "oil"]:
        operation = {"type": "stock.receive", "site": "north", "item": item, "quantity": 100}
        ids[item] = other.write_operation(operation, wait="confirmed")["id"]
    retire_logs(cluster, other)
    if IS_FAST_FORWARD:
        start_device_from_snapshot(cluster, hub, tablet)
    else:
        prune_history(cluster, hub, [tablet], hub.get_status()["confirmed_length"])

    violations = []
    for item, arguments in [("rice", ["reverse"]), ("oil", ["amend", "--quantity", "10"])]:
        card = tablet.get_body(f"/v1/stock-card?site=north&item={item}")
        if [line["id"] for line in card["items"]] != [ids[item]]:
            raise RuntimeError(f"expected the entry {ids[item]} on the tablet's card: {card}")
        result = tablet.run_command(*arguments, ids[item], "--wait", check=False)
        if result.returncode:
            violations.append(f"`kumo {arguments[0]}` of a line of the tablet's card fails: {result.stderr.strip()}")
            hub.run_command(*arguments, ids[item], "--wait")
    return violations


run_mesh_scenario(check_decisions)
