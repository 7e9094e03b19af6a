"""R1, O13: after the documented restore from a pruned device, new counts are reconciled.

The only hub loses its data, and regains the view from a tablet that has pruned its history. Afterwards, one tablet issues
30 of 100 in a new row, and another counts 70 an hour later. With --control, the tablet has not pruned.
"""

import shutil
import signal

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until


def check_reconciliation(cluster):
    hub = cluster.create_node("hub-0")
    first, second = cluster.create_node("north-1", "north"), cluster.create_node("north-2", "south")
    cluster.start_database(hub, {first: ("writer",), second: ("writer",)})
    write_filler_entries(hub, 1000)
    for _ in range(0 if IS_CONTROL else 30):
        write_filler_entries(hub, 100000, 24)
        cluster.wait_until_synchronized(hub, [first, second])
        if all(node.send_request("GET", "/v1/history?from=0&limit=1")[0] == 410 for node in [first, second]):
            break
    cluster.wait_until_synchronized(hub, [first, second])
    length = hub.get_status()["confirmed_length"]

    hub.stop_process(signal.SIGKILL)
    shutil.rmtree(hub.directory / "data")
    hub.start_process()
    wait_until(lambda: (hub.get_status()["confirmed_length"] or 0) >= length, "the view on the wiped hub", 90)
    wait_until(
        lambda: hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False).returncode == 0,
        "trust-disk",
        90,
        1,
    )
    cluster.wait_until_synchronized(hub, [first, second])

    row = {"site": "east", "item": "rice"}
    hub.write_operation({"type": "stock.receive", **row, "quantity": 100}, wait="confirmed")
    cluster.wait_until_synchronized(hub, [first, second])
    cluster.network.partition_nodes([first], cluster.nodes)
    issue_id = first.write_operation({"type": "stock.issue", **row, "quantity": 30})["id"]
    advance_clocks(cluster.nodes, 3600)
    second.write_operation({"type": "stock.count", **row, "counted": 70}, wait="confirmed")
    cluster.network.heal_partitions()
    hub.wait_until_confirmed(issue_id)

    violations = []
    if not poll_until(lambda: hub.get_stock_row("east", "rice")["quantity"] == 70, 70):
        violations.append(f"the row is not reconciled after 70 s; expected 70: {hub.get_stock_row('east', 'rice')}")
    # A right answer may also be a 410 `pruned`, but no advice to retry.
    status_code, response = hub.send_request("GET", "/v1/stock-card?site=east&item=rice", timeout=100)
    if status_code not in (200, 410):
        violations.append(f"the card of the new row on {hub} is a {status_code}: {response['error']}")
    return violations


run_mesh_scenario(check_reconciliation)
