"""A clerk on an admin's node must not release another member's task, also after a merge (docs/api.md, Access).

The clerk claims and releases a task offline, while another device's claim is confirmed.
--control: the clerk works on a node that has only the `writer` role.
"""

from fault_tests.harness.access import sign_in_clerk
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    laptop = fleet.add_device("laptop", roles=("writer",) if IS_CONTROL else ("admin", "writer"))
    tablet = fleet.add_device("tablet")
    tablet.write_confirmed({"type": "task.create", "task": "unload", "site": "north", "title": "Unload the truck"})
    fleet.connect(laptop, tablet, idle_seconds=0)
    token = sign_in_clerk(laptop, "amina")
    fleet.disconnect(laptop)
    tablet.write_confirmed({"type": "task.claim", "task": "unload"})
    receipts = [
        laptop.write_operation({"type": operation_type, "task": "unload", "operator": "amina"}, token=token)
        for operation_type in ("task.claim", "task.release")
    ]
    fleet.connect(laptop, tablet, idle_seconds=0)
    outcomes = [laptop.get_receipt(receipt)["reason"] or "applied" for receipt in receipts]
    owner = tablet.list_items("/v1/tasks", view="confirmed")[0]["owner"]
    check_condition(owner == "tablet", f"owner={owner}, expected tablet; the clerk's outcomes: {outcomes}")


run_fleet_scenario(run_test)
