"""The goods of a conflict must count once, or flag their rows, if a device of an earlier release also corrected it while offline.

docs/ledger-earlier.md lets a client correct a conflict with a batch of `conflict.resolve` and the movement. Trigger: the device saves
that batch offline before its upgrade, and the hub corrects the same conflict after the raise. With --control, the device is upgraded
and has seen the raise before it saves the batch. An argument `0.1.0` or `preview` selects that release instead of 0.2.0.
"""

import sys
import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.upgrades import raise_rules, upgrade_hubs
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until

OLD_BINARY = OLD_BINARIES[next((argument for argument in sys.argv if argument in OLD_BINARIES), "0.2.0")]
MOVE = {"type": "stock.move", "from": "depot", "to": "camp", "item": "insulin", "quantity": 40}
SHELF_QUANTITIES = {"depot": 150 - 30 - 40, "camp": 40}


def run_test(root):
    hubs = start_hubs(root, 1, OLD_BINARY)
    hub, device = hubs[0], start_device(root, "tablet", hubs, binary=OLD_BINARY)
    change_stock(hub, "stock.receive", 50)
    wait_until_synchronized([hub, device])
    conflict_id = device.stop_process().start_offline().wait_until_ready(needs_quorum=False).write_operation(MOVE)["id"]
    change_stock(hub, "stock.issue", 30)
    device.stop_process().start_process(peers=hubs)
    wait_until(
        lambda: hub.list_items("/v1/conflicts?view=confirmed", limit=10000), "the conflict", ignore=CONNECTION_ERRORS
    )
    change_stock(hub, "stock.receive", 100)
    wait_until_synchronized([hub, device])
    device.stop_process()

    upgrade_hubs(hubs)
    raise_rules(hubs)
    if IS_CONTROL:
        device.upgrade_binary().start_process(peers=hubs).wait_until_ready()
        wait_until_synchronized([hub, device])
    batch = {"type": "batch", "operations": [{"type": "conflict.resolve", "id": conflict_id}, MOVE]}
    batch_id = device.stop_process().start_offline().wait_until_ready(needs_quorum=False).write_operation(batch)["id"]
    hub.run_command("conflicts", "correct", conflict_id)
    wait_until_synchronized([hub])

    device.upgrade_binary().start_process(peers=hubs)
    wait_until(lambda: hub.find_receipt(batch_id).get("status") == "confirmed", "the confirmation of the batch")
    for group in hub.list_items("/v1/conflict-groups", limit=10000):
        log_step(
            "correcting the new conflict",
            group["id"],
            group["cause"]["reason"],
            hub.capture_command("conflicts", "correct", group["id"], check=False),
        )
    time.sleep(3)
    wait_until_synchronized([hub, device])
    if hub.list_items("/v1/conflicts", limit=10000):
        return []
    return [
        f"the confirmed stock of {row['site']} is {row['quantity']}, and its shelf has {SHELF_QUANTITIES[row['site']]}; there is no flag and no conflict"
        for row in hub.list_items("/v1/stock?view=confirmed", limit=10000)
        if row["quantity"] != SHELF_QUANTITIES[row["site"]] and not row.get("needs_recount")
    ]


run_scenario(run_test)
