"""A device that has pruned its history, and is linked to a hub, must answer the recall of a widely issued lot.

The lot has 120,000 issues. The control has 20,000.
"""

import json
import time

from fault_tests.harness.aging import wait_until_pruned
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    issue_count, goods = 20_000 if IS_CONTROL else 120_000, {"item": "ors", "lot": "A17"}
    hub.write_operations(
        [{"type": "stock.receive", "site": f"camp-{index}", **goods, "quantity": 1_000} for index in range(150)]
    )
    hub.write_operations(
        [
            {"type": "stock.issue", "site": f"camp-{index % 150}", **goods, "quantity": 1}
            for index in range(issue_count)
        ],
        bulk="true",
        wait="confirmed",
    )
    wait_until_pruned(hub, tablet)
    if len(hub.get_json("/v1/reports/recall", **goods)["outflows"]) != issue_count:
        raise RuntimeError("the hub's recall is incomplete")
    result = tablet.run_command("recall", "--item", "ors", "--lot", "A17", "--json", check=False)
    recall = json.loads(result.stdout)
    if result.returncode == 0 and (len(recall["outflows"]) == issue_count or not recall["has_all_outflows"]):
        return []
    tablet.set_connected(False)
    time.sleep(2)
    offline_result = tablet.run_command("recall", "--item", "ors", "--lot", "A17", check=False)
    return [
        f"recall exits with {result.returncode}: {result.stderr.strip()}; without the link it exits with {offline_result.returncode}"
    ]


run_scenario(run_test)
