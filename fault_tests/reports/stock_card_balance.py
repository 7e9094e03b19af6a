"""L28: the last `balance` of a stock card must equal the quantity in `/v1/stock`.

Trigger: the site has more than 256 stock rows. With `--control` it has 10.
"""

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

STOCK = {"site": "depot", "item": "insulin"}


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    other_row_count = 10 if IS_CONTROL else 300
    hub.write_operations(
        [
            {"type": "stock.receive", "site": "depot", "item": f"item-{index}", "quantity": 1}
            for index in range(other_row_count)
        ]
    )
    hub.write_operation({"type": "stock.receive", "quantity": 40, **STOCK})
    wait_for_convergence([hub, tablet])

    tablet.set_connected(False)
    issue = {"type": "stock.issue", "quantity": 40, **STOCK}
    hub.write_operation(issue, wait="confirmed")
    conflict_id = tablet.write_operation(issue)["id"]
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    hub.write_operation({"type": "stock.receive", "quantity": 100, **STOCK})
    # This is the correction batch of docs/ledger.md.
    hub.write_operation(
        {
            "type": "batch",
            "note": "pallet was in the annex",
            "operations": [
                {"type": "conflict.resolve", "id": conflict_id},
                {"type": "stock.adjust", "delta": 40, **STOCK},
                issue,
            ],
        }
    )
    hub.write_operation({"type": "stock.issue", "quantity": 90, **STOCK})
    wait_for_convergence([hub, tablet])

    violations = []
    for node in [hub, tablet]:
        quantity = sum(row["quantity"] for row in node.list_items("/v1/stock", view="confirmed", **STOCK))
        lines = node.list_items("/v1/stock-card", view="confirmed", **STOCK)
        print(
            node.name,
            "quantity:",
            quantity,
            "card:",
            [(line["type"], line["change"], line["balance"]) for line in lines],
        )
        if lines[-1]["balance"] != quantity:
            violations.append(
                f"{node.name}: the card's balance is {lines[-1]['balance']}, and /v1/stock has {quantity}"
            )
        if lines[-1]["change"] != -90:
            violations.append(f"{node.name}: the card shows the applied issue of 90 as change {lines[-1]['change']}")
    return violations


run_scenario(run_test)
