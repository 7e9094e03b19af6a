"""If the row has changed, a correction batch's adjustment adds only what is lacking, and the row is flagged.

Trigger: the conflict is of a removed writer, and the site has over 256 rows. With `--control` it has 101.
"""

from api_support import add_device, run_scenario, start_hub, wait_for_convergence, wait_until

ROW = {"site": "north", "item": "insulin"}
ISSUE = {"type": "stock.issue", **ROW, "quantity": 40}


def run_test(root, is_control):
    hub = start_hub(root)
    tablet, removed_tablet = add_device(root, hub, "tablet"), add_device(root, hub, "removed")
    hub.write_operations(
        [
            {**ISSUE, "type": "stock.receive", "item": f"item-{index}"}
            for index in range(100 if is_control else 300)
        ]
    )
    hub.write_operation({**ISSUE, "type": "stock.receive"})
    wait_for_convergence([hub, tablet, removed_tablet])
    removed_tablet.disconnect()
    conflict_id = removed_tablet.write_operation(ISSUE)["id"]
    hub.write_operation({**ISSUE, "quantity": 30})
    hub.run_command("member", "remove", "removed")
    removed_tablet.reconnect()
    wait_until(lambda: hub.list_items("/v1/conflicts"), "the conflict")
    wait_for_convergence([hub, tablet])
    tablet.disconnect()
    tablet.write_operation(
        {
            "type": "batch",
            "operations": [
                {"type": "conflict.resolve", "id": conflict_id},
                {"type": "stock.adjust", **ROW, "delta": 30},
                ISSUE,
            ],
        }
    )
    hub.write_operation({"type": "stock.receive", **ROW, "quantity": 30}, wait="confirmed")
    tablet.reconnect()
    wait_for_convergence([hub, tablet])
    rows = hub.list_items("/v1/stock", view="confirmed", **ROW)
    print(rows)
    return [
        f"{row}; expected quantity 0 and needs_recount"
        for row in rows
        if row["quantity"] and not row.get("needs_recount")
    ]


run_scenario(run_test)
