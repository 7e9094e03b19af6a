"""H17, O17: a stock card has the movements of the node's history, and ends at the stock row's quantity.

An only hub indexes the receipts of rice of a device that never returns. One bit flips in a checkpoint header of the hub's
history, and the operator accepts the loss with `trust-disk --accept-data-loss`. The hub then records receipts of beans at
the same positions. With --control, `data/posting-index` is deleted before the start.
"""

import shutil
import time

from fault_tests.harness.aging import put_rows
from fault_tests.harness.damage import find_checkpoint_offset
from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import wait_until


def receive_stock(node, item, count):
    return node.confirm_operations(
        *({"type": "stock.receive", "site": "north", "item": item, "quantity": 1} for _ in range(count))
    )


def check_cards(root):
    (hub,) = start_proxied_hubs(root)
    device = start_proxied_device(root, "tablet", [hub])
    receive_stock(device, "rice", 10)
    (history_path,) = (hub.data_directory / "history").glob("*.active")
    start_offset = history_path.stat().st_size
    receive_stock(device, "rice", 1500)
    wait_until(lambda: list(hub.data_directory.glob("posting-index/*.v1")), "a run of the posting index")
    put_rows(device, "form", 3000, value_bytes=1000, batch_size=100)
    wait_until(
        lambda: not (hub.data_directory / "wal" / f"{0:016x}.wal").exists(), "the compaction of the first WAL segment"
    )
    device.stop_process()
    hub.stop_process()
    flip_bit(history_path, find_checkpoint_offset(history_path, start_offset))
    if IS_CONTROL:
        shutil.rmtree(hub.data_directory / "posting-index")
    hub.start_process()
    hub.run_command("confirmer", "trust-disk", "--accept-data-loss")
    hub.wait_until_ready()
    receive_stock(hub, "beans", 3000)
    time.sleep(12)
    operations = [entry.get("operation") or {} for entry in hub.list_items("/v1/history?view=confirmed", limit=10000)]
    violations = []
    for item in "rice", "beans":
        expected_count = sum(operation.get("item") == item for operation in operations)
        lines = hub.list_items(f"/v1/stock-card?site=north&item={item}&view=confirmed", limit=10000)
        line_count = sum(line["type"] == "stock.receive" for line in lines)
        if line_count != expected_count:
            violations.append(
                f"history has {expected_count} receipts of {item}, and its card has {line_count}; the last line is {lines[-1:]}"
            )
    print(
        hub.describe_status(),
        hub.list_items("/v1/reports/period?site=north&from=2000-01-01T00:00:00Z&to=2100-01-01T00:00:00Z", limit=10000),
    )
    return violations


run_scenario(check_cards)
