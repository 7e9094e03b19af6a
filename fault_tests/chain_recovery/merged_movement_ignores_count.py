"""A movement that `recover choose-chain` merges after a count of the chosen chain must flag its row, since the count may include it.

Trigger: a period ends on the abandoned chain before the movement, and on the chosen chain only during the merge. --control keeps
the default period length, so that no period ends. With the argument `raise`, the raise to rules 5 takes the place of the period's
end: the hub is restored from a backup of release 0.2.0.
"""

import sys
import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.stock import change_stock
from fault_tests.harness.upgrades import raise_rules, upgrade_hubs

SHELF_QUANTITY = 70
DAY_SECONDS = 86_400
USES_RAISE = "raise" in sys.argv


def run_test(root):
    binary = OLD_BINARIES["0.2.0"] if USES_RAISE and not IS_CONTROL else BINARY
    hubs = start_hubs(root, 1, binary, [] if IS_CONTROL or USES_RAISE else ["--period-entries", 50_000])
    hub, device = hubs[0], start_device(root, "tablet", hubs, binary=binary)
    change_stock(hub, "stock.receive", 100)
    back_up_hubs(hubs)
    if binary != BINARY:
        upgrade_hubs(hubs)
        raise_rules(hubs)
        device.upgrade_binary().start_process()
    device.wait_until_ready()
    for index in range(30):
        device.put_value("work", index, wait="confirmed", timeout_ms=40000)
    for _ in range(7):
        write_filler_entries(device, 9_500, key_count=1000)
    change_stock(device, "stock.issue", 30)
    wait_until_synchronized([hub, device])
    device.run_command("bundle", "export", root / "lost.kumo")
    device.stop_process()

    restore_hubs(hubs)
    # The shelf is counted on each of the next two days. The last count has no variance.
    for _ in range(2):
        hub.send_request("PUT", "/v1/clock", {"advance_seconds": DAY_SECONDS})
        hub.write_operation(
            {"type": "stock.count", "site": "depot", "item": "insulin", "counted": SHELF_QUANTITY},
            wait="confirmed",
            timeout_ms=40000,
        )
    log_step("after the counts:", hub.list_items("/v1/stock", limit=10000))
    log_step(hub.capture_command("recover", "choose-chain", root / "lost.kumo", "--yes")[1])
    time.sleep(10)
    wait_until_synchronized([hub])
    (row,), conflicts = (
        hub.list_items("/v1/stock?view=confirmed", limit=10000),
        hub.list_items("/v1/conflicts", limit=10000),
    )
    log_step("after the merge:", row, "conflicts:", conflicts)
    if row["quantity"] != SHELF_QUANTITY and not row.get("needs_recount") and not conflicts:
        return [
            f"the confirmed stock is {row['quantity']}, and the shelf has {SHELF_QUANTITY}; there is no flag and no conflict"
        ]
    return []


run_scenario(run_test)
