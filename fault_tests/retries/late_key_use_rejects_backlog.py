"""L20, G16: an outdated backlog still merges, and only a write that may be a retry is `retry_undecidable`.

A tablet gets a key from `POST /v1/idempotency-keys`, restarts, and then saves that write, which is confirmed. It goes
offline, and saves new writes under new issued keys, as the console and `kumo write` do. Two periods pass. With --control,
the restart follows the first write.
"""

from fault_tests.harness.aging import pass_periods
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until


def issue_key(node, operation):
    return node.send_request("POST", "/v1/idempotency-keys", operation)[1]["key"]


def write_with_key(node, operation, key, query=""):
    status_code, receipt = node.send_request("POST", f"/v1/operations{query}", operation, {"Idempotency-Key": key})
    if status_code != 200 or receipt["outcome"] != "applied":
        raise RuntimeError(f"the write on {node} returned {status_code}: {receipt}")
    return receipt["id"]


def check_backlog(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("north-1", "north")
    cluster.start_database(hub, {tablet: ("writer",)}, "--period-entries", "1000")
    first_operation = {"type": "kv.put", "key": "gate", "value": "open"}
    key = issue_key(tablet, first_operation)
    if not IS_CONTROL:
        restart_node(tablet)
        tablet.wait_until_ready()
    write_with_key(tablet, first_operation, key, "?wait=confirmed")
    restart_node(tablet)
    cluster.wait_until_synchronized(hub, [tablet])

    cluster.network.partition_nodes([tablet], [hub])
    operations = [
        {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 100},
        {"type": "stock.reserve", "reservation": "clinic", "site": "north", "item": "rice", "quantity": 20},
        {"type": "stock.issue", "site": "north", "item": "rice", "quantity": 5, "reservation": "clinic"},
        {"type": "task.create", "task": "repair-pump", "site": "north", "title": "Repair the pump"},
        {"type": "task.claim", "task": "repair-pump"},
        {"type": "lot.set", "item": "rice", "lot": "A", "expires_on": "2040-01-01"},
        {"type": "kv.put", "key": "north/population", "value": 5200},
    ]
    ids = [write_with_key(tablet, operation, issue_key(tablet, operation)) for operation in operations]
    pass_periods(hub, 2)
    cluster.network.heal_partitions()

    receipts = [hub.wait_until_confirmed(entry_id) for entry_id in ids]
    violations = [
        f"the only attempt of {operation['type']} is {receipt['outcome']} as {receipt['reason']}"
        for operation, receipt in zip(operations, receipts)
        if receipt["outcome"] != "applied"
    ]
    if not poll_until(lambda: not hub.get_stock_row("north", "rice").get("needs_recount"), 20):
        violations.append(f"the row stays flagged: {hub.get_stock_row('north', 'rice')}")
    return violations


run_mesh_scenario(check_backlog)
