"""A share that a merge rejects must not be spent by both its offline holder and the escrow owner.

The camp is offline when its owner reserves a share for a tablet, which then leaves. An admin holds the lot meanwhile,
and releases the hold after the owner's merge. --control writes no hold.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until

SHELF_QUANTITY = 20


def run_test(fleet):
    hub = fleet.hub
    owner, tablet = (fleet.add_device(name, ["north"]) for name in ("owner", "tablet"))
    hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": "owner"})
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(owner, tablet)
    fleet.disconnect(owner, tablet)

    owner.write_operation(build_stock("receive", "north", "insulin", SHELF_QUANTITY, lot="L1"))
    poll_until(lambda: owner.get_reserved_quantities().get("tablet"), 10)
    tablet.import_from(owner)
    print(f"shares on the tablet: {tablet.get_reserved_quantities()}")
    issues = [
        node.issue_maximum("north", "insulin", SHELF_QUANTITY, lot="L1", completed=True) for node in (tablet, owner)
    ]

    if not IS_CONTROL:
        hub.write_confirmed({"type": "lot.hold", "hold": "inspection", "item": "insulin", "lot": "L1"})
    fleet.connect(owner)
    if not IS_CONTROL:
        hub.write_confirmed({"type": "lot.release", "hold": "inspection"})
    fleet.connect(owner)
    print(
        f"row: {owner.get_stock_row('north', 'insulin', 'L1')}; shares: {owner.get_reserved_quantities()}; "
        f"conflicts: {owner.list_items('/v1/conflicts')}"
    )
    issues.append(owner.issue_maximum("north", "insulin", SHELF_QUANTITY, lot="L1", completed=True))

    fleet.connect(owner, tablet)
    print(f"issues of tablet, owner and owner: {[quantity for quantity, _ in issues]}")
    print(f"merged row: {hub.get_stock_row('north', 'insulin', 'L1')}")
    total = sum(quantity for quantity, _ in issues)
    check_condition(
        total <= SHELF_QUANTITY, f"the prechecks accepted issues of {total} of {SHELF_QUANTITY} protected units"
    )


run_fleet_scenario(run_test)
