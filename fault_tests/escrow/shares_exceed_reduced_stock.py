"""After a protected row's balance falls, two synchronized tablets must not both be able to spend the same units.

--trigger=amend (default): a receipt of 11 is typed as 100, and amended.
--trigger=reverse: that receipt is reversed instead, and entered again.
--trigger=reconcile: an offline count includes a delivery of 11 that the hub has recorded, and the leader reconciles the row.
--control: the receipt of 11 is entered once and correctly.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until

SHELF_QUANTITY = 11


def run_test(fleet):
    hub, trigger = fleet.hub, None if IS_CONTROL else get_option("trigger", "amend")
    first, second = (fleet.add_device(name, ["north"]) for name in ("first", "second"))
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(first, second)
    delivery = build_stock("receive", "north", "insulin", SHELF_QUANTITY)
    if trigger == "amend":
        receipt = first.write_confirmed({**delivery, "quantity": 100})
        fleet.connect(first, second)
        first.try_operation({"type": "entry.amend", "id": receipt["id"], "item": "insulin", "quantity": SHELF_QUANTITY})
    elif trigger == "reverse":
        receipt = first.write_confirmed({**delivery, "quantity": 100})
        fleet.connect(first, second)
        if first.try_operation({"type": "entry.reverse", "id": receipt["id"]}):
            first.write_confirmed(delivery)
    elif trigger == "reconcile":
        fleet.disconnect(first)
        hub.write_confirmed(
            {**delivery, "occurred_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))}
        )
        fleet.connect(second)
        first.write_operation(build_stock("count", "north", "insulin", SHELF_QUANTITY))
        fleet.connect(first, second)
        poll_until(lambda: not hub.get_stock_row("north", "insulin").get("needs_recount"), 40)
    else:
        first.write_confirmed(delivery)
    fleet.connect(first, second, idle_seconds=8)
    row = hub.get_stock_row("north", "insulin", view="confirmed")
    print(f"confirmed row: {row}; shares: {hub.get_reserved_quantities()}")
    if row["quantity"] != SHELF_QUANTITY:
        return print(f"the row's quantity is not {SHELF_QUANTITY}, because the correction was refused or is pending")

    fleet.disconnect(first, second)
    issues = [node.issue_maximum("north", "insulin", SHELF_QUANTITY) for node in (first, second, hub)]
    print(f"issues of first, second and hub: {issues}")
    fleet.connect(first, second)
    print(f"merged row: {hub.get_stock_row('north', 'insulin')}; conflicts: {hub.list_items('/v1/conflicts')}")
    total = sum(quantity for quantity, _ in issues)
    check_condition(
        total <= SHELF_QUANTITY, f"the prechecks accepted issues of {total} of {SHELF_QUANTITY} protected units"
    )


run_fleet_scenario(run_test)
