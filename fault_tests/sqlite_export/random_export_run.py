"""Writes random operations on a hub and an offline device, and compares each updated export with a new one."""

import random

from fault_tests.harness.deployment import enrol_device, start_hub, start_without_hub, wait_until_merged
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.sqlite_export import compare_exports

DEFAULT_INPUT = {"seed": 1, "round_count": 8, "operation_count": 25}
SITES, ITEMS, LOTS, NAMES = ["north", "south", "east"], ["rice", "oil", "soap"], ["", "A"], ["W1", "W2", "W3"]


def build_operation(generator, node, entries):
    """`entries` has the id and the goods of earlier writes."""
    choose = generator.choice
    site, other_site = generator.sample(SITES, 2)
    goods, quantity = {"item": choose(ITEMS), "lot": choose(LOTS)}, choose([5, 10, 20])
    movement, route, name = {**goods, "quantity": quantity}, {"from": site, "to": other_site}, choose(NAMES)
    handoff = choose([*node.list_items("/v1/handoffs"), {"handoff": name, **route, **movement}])
    early = choose([*node.list_items("/v1/early-receipts"), {"handoff": name, **route, **movement}])
    line, early_line = ({field: row[field] for field in ("item", "lot", "quantity")} for row in (handoff, early))
    receipt = {"type": "shipment.receive", "shipment": handoff["handoff"], "from": handoff["from"], "to": handoff["to"]}
    early_route = {"from": early["from"], "to": early["to"]}
    entry_id, entry_goods = choose(entries[-30:] or [("", goods)])
    conflict_id = choose([conflict["id"] for conflict in node.list_items("/v1/conflicts")] or [entry_id])
    return choose(
        [
            {"type": "stock.receive", "site": site, **movement, "quantity": 3 * quantity},
            {"type": "stock.issue", "site": site, **movement, "completed": choose([True, False])},
            {"type": "stock.issue", "site": site, "item": goods["item"], "quantity": quantity, "first_expiring": True},
            {"type": "stock.move", **route, **movement},
            {"type": "stock.count", "site": site, **goods, "counted": 2 * quantity},
            {"type": "stock.reserve", "reservation": name, "site": site, **movement},
            {"type": "stock.release", "reservation": name},
            {"type": "shipment.dispatch", "shipment": name, **route, "lines": [movement], "completed": True},
            {"type": "shipment.dispatch", "shipment": name, **early_route, "lines": [early_line], "completed": True},
            {**receipt, "site": choose([handoff["to"], site]), "lines": [{**line, "expected": quantity}]},
            {"type": "handoff.accept", "handoff": name, **route, **movement, "additional": choose([True, False])},
            {"type": "handoff.accept", "handoff": handoff["handoff"], "quantity": 5},
            {"type": "handoff.cancel", "handoff": handoff["handoff"]},
            {"type": "shipment.join", "shipment": handoff["handoff"], "receipt": early["handoff"]},
            {"type": "loss.acknowledge", "site": site, **movement},
            {"type": "entry.reverse", "id": entry_id},
            {"type": "entry.amend", "id": entry_id, **entry_goods, choose(["quantity", "expected"]): quantity},
            {"type": choose(["conflict.correct", "conflict.resolve"]), "id": conflict_id},
            {"type": "item.set", "item": goods["item"], "protected": choose([True, False, False])},
        ]
    )


def run_test(root, test_input):
    generator, entries, path = random.Random(test_input["seed"]), [], root / "export.sqlite"
    hub = start_hub(root)
    device = enrol_device(root, hub, "north").start_process()

    def write_operations(node):
        for _ in range(test_input["operation_count"]):
            operation = build_operation(generator, node, entries)
            wait = "?wait=confirmed" if node is hub else ""
            status, receipt = node.send_request("POST", f"/v1/operations{wait}", operation)
            if status == 200:
                if "item" in (line := operation.get("lines", [operation])[0]):
                    entries.append((receipt["id"], {"item": line["item"], "lot": line.get("lot", "")}))
                yield operation

    for _ in range(test_input["round_count"]):
        wait_until_merged(hub, device)
        if violations := compare_exports(hub, path):
            return ["the exports differ after a merge", *violations]
        if not IS_CONTROL:
            hub.stop_process()
            list(write_operations(device))
            device.stop_process()
            hub.start_process().wait_until_ready()
        for operation in write_operations(hub):
            if violations := compare_exports(hub, path):
                return [f"the exports differ after {operation}", *violations]
        if not IS_CONTROL:
            start_without_hub(device)
    print(f"entry_count: {hub.get_status()['confirmed_length']}")
    return []


run_scenario(run_test, load_input(DEFAULT_INPUT))
