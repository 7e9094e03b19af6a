"""An offline admin's import of a barcode must not end the protection that another admin has set meanwhile.

The file has no column `protected`. --control writes the same change as an `item.set` without `protected`.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition

SHELF_QUANTITY = 10


def run_test(fleet):
    hub = fleet.hub
    laptop = fleet.add_device("laptop", ["office"], roles=("admin", "writer"))
    first, second = (fleet.add_device(name, ["depot"]) for name in ("first", "second"))
    hub.write_confirmed({"type": "item.set", "item": "insulin", "name": "Insulin"})
    hub.write_confirmed(build_stock("receive", "depot", "insulin", SHELF_QUANTITY))
    fleet.connect(laptop, idle_seconds=0)
    fleet.disconnect(laptop)
    hub.write_confirmed({"type": "item.set", "item": "insulin", "name": "Insulin", "protected": True})
    if IS_CONTROL:
        laptop.write_operation({"type": "item.set", "item": "insulin", "name": "Insulin", "barcode": "04006381333931"})
    else:
        (fleet.root / "items.csv").write_text("item,barcode\ninsulin,04006381333931\n")
        print(laptop.run_command("import", "items", str(fleet.root / "items.csv")).stdout.strip())
    fleet.connect(laptop, first, second)
    items, conflicts = hub.list_items("/v1/items", view="confirmed"), hub.list_items("/v1/conflicts")
    fleet.disconnect(first, second)
    quantities = [node.issue_maximum("depot", "insulin", SHELF_QUANTITY, completed=True)[0] for node in (first, second)]
    check_condition(
        items[0]["protected"] and sum(quantities) <= SHELF_QUANTITY,
        f"confirmed catalogue: {items}; conflicts: {conflicts}; offline issues of {SHELF_QUANTITY} units: {quantities}",
    )


run_fleet_scenario(run_test)
