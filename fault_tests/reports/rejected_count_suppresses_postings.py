"""A removed device's count is rejected, and yet it makes the row ignore later amendments and late records of other members.

Promises G24, L2, L7 and L19: a rejected entry changes no quantity, and only a count that the ledger has includes a movement.
`--control` lets the removed device write an issue instead of the count.
"""

import datetime
import sys
import time

from fault_tests.harness.cluster import Cluster
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

sys.dont_write_bytecode = True


def check_postings(root):
    with Cluster(root, 1, 1, 1) as cluster:
        hub, [device], row = cluster.hub, cluster.devices, {"site": "north", "item": "rice"}
        typo = hub.write_operation({"type": "stock.receive", **row, "quantity": 1000}, wait="confirmed")
        cluster.wait_for_convergence()
        cluster.run_command("partition", device)
        if (status := hub.send_request("DELETE", f"/v1/members/{device.name}")[0]) != 200:
            raise RuntimeError(f"the removal got status {status}")
        entry = device.write_operation(
            {"type": "stock.issue", **row, "quantity": 1}
            if IS_CONTROL
            else {"type": "stock.count", **row, "counted": 1}
        )
        cluster.run_command("heal")
        receipt = wait_until(
            lambda: (body := hub.get_body(f"/v1/operations/{entry['id']}")).get("status") == "confirmed" and body,
            "the removed device's entry",
        )
        print("the removed device's entry is", receipt["outcome"], receipt["reason"])
        hub.write_operation({"type": "conflict.resolve", "id": entry["id"]})
        yesterday = datetime.datetime.fromtimestamp(time.time() - 86400, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        for operation in (
            {"type": "entry.amend", "id": typo["id"], "item": "rice", "quantity": 100},
            {"type": "stock.receive", **row, "quantity": 30, "occurred_at": yesterday},
        ):
            if (response := hub.send_operation(operation, wait="confirmed"))[0] != 200:
                print("refused:", response)
                return False
        time.sleep(8)  # The leader reconciles a row 5 s after its last flag.
        result = hub.get_stock_row(**row)
        card = [(line["type"], line["change"]) for line in hub.get_json("/v1/stock-card?site=north&item=rice")["items"]]
        print(
            f"expected 130, got {result['quantity']}; counted_at={result.get('counted_at')}; needs_recount={result.get('needs_recount')}; card {card}"
        )
        return result["quantity"] != 130


run_scenario(check_postings)
