"""Stock: after the merge of two chains, each row equals its shelf, has an open conflict, or has `needs_recount`.

Usage: python3 -m fault_tests.chain_recovery.random_merged_shelves --seed 1. Clerks move and count 300 items in hourly steps, before and after the
restore of the hub. With --control, the hub is not restored, and the tablets just reconnect.
"""

import argparse
import datetime
import random
import re
import time

from fault_tests.harness.aging import add_checkpoints
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.operations import build_movement
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hub, restore_only_hub
from fault_tests.harness.scenario import run_scenario

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--control", action="store_true")
RANDOM = random.Random(parser.parse_args().seed)
STEP_SECONDS = 3600


def check_shelves(root):
    (hub,) = start_proxied_hubs(root)
    tablets = [start_proxied_device(root, f"tablet-{index}", [hub], site="north") for index in range(2)]
    nodes, shelves = [hub, *tablets], {f"item-{index}": 10000 for index in range(300)}
    events, deferred, elapsed_seconds = {item: [] for item in shelves}, [], 0
    hub.confirm_operations(*(build_movement("receive", 10000, item=item) for item in shelves))

    def write_operation(node, item, operation):
        code, body = node.send_operations([operation])
        events[item].append(f"{elapsed_seconds // STEP_SECONDS} {node.name} {code} {operation} shelf={shelves[item]}")
        return body["items"][0]["id"] if code == 200 else None

    def run_step(writers=nodes, is_last=False):
        nonlocal elapsed_seconds
        elapsed_seconds += STEP_SECONDS
        for node in nodes:
            node.send_request("PUT", "/v1/clock", {"advance_seconds": STEP_SECONDS})
        for record in [record for record in deferred if is_last or RANDOM.random() < 0.2]:
            node, item, operation = record
            if write_operation(node if node in writers else hub, item, operation):
                deferred.remove(record)
        for item in [] if is_last else RANDOM.sample(list(shelves), 70):
            node, quantity, kind = RANDOM.choice(writers), RANDOM.randint(1, 400), RANDOM.randrange(8)
            sign = RANDOM.choice([1, -1])
            movement = build_movement("receive" if sign > 0 else "issue", quantity, item=item)
            if kind < 2:
                shelves[item] -= RANDOM.choice([0, quantity])
                count = {"type": "stock.count", "site": "north", "item": item, "counted": shelves[item]}
                write_operation(node, item, count)
            elif kind < 5:
                shelves[item] += sign * quantity * bool(write_operation(node, item, movement))
            elif kind == 5:
                shelves[item] += sign * quantity
                occurred_at = datetime.datetime.fromtimestamp(int(time.time()) + elapsed_seconds, datetime.UTC)
                deferred.append((node, item, movement | {"occurred_at": occurred_at.isoformat()}))
            elif entry_id := write_operation(node, item, movement):
                shelves[item] += sign * (quantity + 7) * (kind == 7)
                amendment = {"type": "entry.amend", "item": item, "quantity": quantity + 7}
                deferred.append(
                    (node, item, (amendment if kind == 7 else {"type": "entry.reverse"}) | {"id": entry_id})
                )
        time.sleep(0.3)

    def wait_for_reconciliation(*nodes):
        wait_until_synchronized(nodes)
        time.sleep(12)
        wait_until_synchronized(nodes)

    for _ in range(3):
        run_step()
    wait_until_synchronized(nodes)
    back_up_hub(hub, root / "backup")
    disconnect_device(tablets[0])
    for _ in range(5):
        run_step()
    tablets[0].set_connected(True)
    wait_for_reconciliation(*nodes)
    run_step()
    wait_until_synchronized(nodes)
    for tablet in tablets:
        disconnect_device(tablet)
    if not IS_CONTROL:
        # The simulated time is stored in `data/`, and a restore must not set it back.
        (clock_path,) = (root / "backup/data").glob("clock*")
        clock_path.write_text(re.sub(r'"advance_ms":\d+', f'"advance_ms":{elapsed_seconds}000', clock_path.read_text()))
        restore_only_hub(hub, root / "backup")
        add_checkpoints(hub, RANDOM.choice([1, 500]))
    for _ in range(5):
        run_step()
    if not IS_CONTROL:
        paths = [str(root / f"{tablet.name}.kumo") for tablet in tablets]
        for tablet, path in zip(tablets, paths):
            tablet.run_command("bundle", "export", path)
        hub.run_command("recover", "choose-chain", *paths, "--yes")
    for tablet in tablets:
        tablet.set_connected(IS_CONTROL)
    wait_for_reconciliation(*(nodes if IS_CONTROL else [hub]))
    run_step([hub])
    run_step([hub], is_last=True)
    wait_for_reconciliation(hub)
    conflicts = hub.list_items("/v1/conflicts?view=confirmed", limit=10000)
    open_items = {line["item"] for conflict in conflicts for line in conflict["goods"]}
    rows = [row for row in hub.list_items("/v1/stock?view=confirmed", limit=10000) if not row.get("needs_recount")]
    print(f"unflagged_count={len(rows)} conflict_count={len(conflicts)}")
    return [
        "\n  ".join([f"{row} for a shelf of {shelves[row['item']]}", *events[row["item"]]])
        for row in rows
        if row["quantity"] != shelves[row["item"]]
        and row["item"] not in open_items
        and all(record[1] != row["item"] for record in deferred)
    ]


run_scenario(check_shelves)
