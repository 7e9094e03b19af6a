"""Escrow: a device takes only what remains, so a row from which an open conflict takes goods needs a count before it is shared.

A row is counted at 100. An hour later, an offline tablet issues 50, which a hold makes a conflict. The hold is released, two
periods pass, and the item becomes protected. With --waiver, an unrelated write is waived instead. With --control, neither happens.
"""

from fault_tests.harness.upgrades_support import *


def run_test(fleet):
    hub, tablets = fleet.hub, [fleet.add_device(name, ["north"]) for name in ("tablet-1", "tablet-2")]
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    hub.write_confirmed(build_stock("count", "north", "insulin", 100))
    fleet.connect(*tablets, idle_seconds=0)
    advance_clocks(fleet.nodes, 3600)
    fleet.disconnect(tablets[0])
    hub.write_confirmed({"type": "lot.hold", "hold": "check", "item": "insulin"})
    tablets[0].write_operation(build_stock("issue", "north", "insulin", 50))
    fleet.connect(*tablets, idle_seconds=0)
    hub.write_confirmed({"type": "lot.release", "hold": "check"})
    if len(hub.list_items("conflicts")) != 1:
        raise RuntimeError(f"expected one conflict, got {hub.list_items('conflicts')}")
    if "--waiver" in sys.argv and not IS_CONTROL:
        waive_damaged_write(fleet, fleet.add_device("other", ["south"]), {"type": "kv.delete", "key": "note"})
    elif not IS_CONTROL:
        advance_periods(hub, 2)
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    print(hub.get_stock_row("north", "insulin"))
    issued_quantity = 50
    for tablet in tablets:
        quantity, receipt = tablet.issue_maximum("north", "insulin", 100)
        print(f"{tablet.name} issued {quantity}: {receipt}")
        issued_quantity += quantity
    fleet.check_condition(issued_quantity <= 100, f"the tablets issued {issued_quantity} of 100 units")


run_scenario(run_test)
