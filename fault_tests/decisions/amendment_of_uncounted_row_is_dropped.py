"""An offline device amends a typo and reverses an entry at once. After two periods, the merge applies both decisions but posts neither.

Promises L18 and L19: a decision skips only rows with a later count. No row is ever counted here. `--control` reconnects after one period.
"""

import sys

from fault_tests.harness.aging import advance_periods
from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

sys.dont_write_bytecode = True


def check_decisions(root):
    with Cluster(root, 1, 1, 1, "--period-entries", "200") as cluster:
        hub, [device] = cluster.hub, cluster.devices
        cluster.wait_for_convergence()
        cluster.run_command("partition", device)
        typo = device.write_operation({"type": "stock.receive", "site": "north", "item": "rice", "quantity": 1000})
        amendment = device.write_operation({"type": "entry.amend", "id": typo["id"], "item": "rice", "quantity": 100})
        mistake = device.write_operation({"type": "stock.receive", "site": "north", "item": "insulin", "quantity": 50})
        reversal = device.write_operation({"type": "entry.reverse", "id": mistake["id"]})
        print("offline:", [device.get_stock_row("north", item)["quantity"] for item in ("rice", "insulin")])
        advance_periods(hub, 1 if IS_CONTROL else 2)
        cluster.run_command("heal")
        cluster.wait_for_convergence()
        has_bug = False
        for item, expected, decision in (("rice", 100, amendment), ("insulin", 0, reversal)):
            row, receipt = hub.get_stock_row("north", item), hub.get_body(f"/v1/operations/{decision['id']}")
            card = [
                (line["type"], line["change"])
                for line in hub.get_json(f"/v1/stock-card?site=north&item={item}")["items"]
            ]
            print(
                f"{item}: expected {expected}, got {row['quantity']}; the decision is {receipt['outcome']}; needs_recount={row.get('needs_recount')}; card {card}"
            )
            has_bug |= receipt["outcome"] == "applied" and row["quantity"] != expected
        return has_bug


run_scenario(check_decisions)
