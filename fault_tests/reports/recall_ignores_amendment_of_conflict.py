"""A recall report shows the original quantity of an amended issue while that issue is an open conflict.

Promise L19: an amendment replaces the figures of its line. The recall's own hold makes the offline issue a conflict. `--control` writes no hold.
"""

import sys

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

sys.dont_write_bytecode = True


def check_recall(root):
    with Cluster(root, 1, 1, 1) as cluster:
        hub, [device], goods = cluster.hub, cluster.devices, {"item": "vaccine", "lot": "A"}
        hub.write_operation({"type": "stock.receive", "site": "north", **goods, "quantity": 500}, wait="confirmed")
        cluster.wait_for_convergence()
        cluster.run_command("partition", device)
        issue = device.write_operation({"type": "stock.issue", "site": "north", **goods, "quantity": 4})
        device.write_operation({"type": "entry.amend", "id": issue["id"], **goods, "quantity": 400})
        if not IS_CONTROL:
            hub.write_operation({"type": "lot.hold", "hold": "recall-1", **goods}, wait="confirmed")
        cluster.run_command("heal")
        cluster.wait_for_convergence()
        recall = hub.get_body("/v1/reports/recall?item=vaccine&lot=A")
        outflows = [(line["status"], line["change"]) for line in recall["outflows"]]
        print(f"expected outflows of 400, got {outflows}; has_all_outflows={recall['has_all_outflows']}")
        print(
            "conflicts:",
            [item["goods"] for item in hub.get_json("/v1/conflicts")["items"]],
            "previews:",
            [item["changes"] for item in hub.get_json("/v1/conflict-groups")["items"]],
        )
        return sum(change for _, change in outflows) != -400


run_scenario(check_recall)
