"""A device that has pruned its history, and is linked to a hub, must answer `kumo report` while it writes.

The database has 300,000 counted stock rows. In the control the device has no tentative entry.
"""

import threading

from fault_tests.harness.aging import wait_until_pruned
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

ROW_COUNT, WRITE_LENGTH = 300_000, 100_000


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    for start in range(0, ROW_COUNT, WRITE_LENGTH):
        hub.write_operations(
            [
                {
                    "type": "stock.count",
                    "site": f"camp-{index % 150}",
                    "item": f"item-{index // 150 % 60}",
                    "lot": f"LOT-2027-{index // 9_000}",
                    "counted": 5,
                }
                for index in range(start, start + WRITE_LENGTH)
            ],
            bulk="true",
            wait="confirmed",
        )
    wait_until_pruned(hub, tablet)
    has_finished = threading.Event()

    def write_until_finished():
        while not (IS_CONTROL or has_finished.is_set()):
            tablet.write_operation({"type": "stock.receive", "site": "camp-1", "item": "item-1", "quantity": 1})

    writer = threading.Thread(target=write_until_finished, daemon=True)
    writer.start()
    results = [tablet.run_command("report", check=False) for _ in range(4)]
    has_finished.set()
    writer.join()
    return [
        f"report exits with {result.returncode}: {result.stderr.strip()}" for result in results if result.returncode
    ]


run_scenario(run_test)
