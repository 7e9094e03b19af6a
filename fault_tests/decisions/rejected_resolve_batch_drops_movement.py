"""L7, L20: a batch closes a conflict and records the movement on the row that really supplied the goods. Another node
closes the same conflict first. The batch is rejected, and its movement has no conflict and no `needs_recount`.

`--control` leaves out the concurrent decision.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "depot", "insulin", 40, lot="A"))
    hub.write_operation(build_stock("receive", "depot", "insulin", 40, lot="B"))
    fleet.synchronize(tablet)
    hub.write_operation(build_stock("issue", "depot", "insulin", 40, lot="A"))
    conflict = tablet.write_operation(build_stock("issue", "depot", "insulin", 40, lot="A"))
    fleet.synchronize(tablet)
    # The tablet's pallet was of lot B.
    batch = tablet.write_operation(
        build_batch(
            {"type": "conflict.resolve", "id": conflict["id"]}, build_stock("issue", "depot", "insulin", 40, lot="B")
        )
    )
    if not IS_CONTROL:
        hub.run_command("conflicts", "resolve", conflict["id"])
    fleet.synchronize(tablet)
    print("batch, offline:", batch["outcome"], "merged:", hub.get_receipt(batch))
    fleet.check_stock("depot", "insulin", 0, lot="A")
    fleet.check_stock("depot", "insulin", 0, lot="B")


run_fleet_scenario(run_test)
