"""An offline admin's release of one lot's hold must not lift a later hold of the same name on another lot.

--control gives the later hold another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    laptop = fleet.add_device("laptop", roles=("admin", "writer"))
    for lot in ("L1", "L2"):
        hub.write_confirmed(build_stock("receive", "north", "insulin", 10, lot=lot))
    hub.write_confirmed({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "L1"})
    fleet.connect(laptop, idle_seconds=0)
    fleet.disconnect(laptop)
    release = laptop.write_operation({"type": "lot.release", "hold": "recall"})
    hub.write_confirmed({"type": "lot.release", "hold": "recall"})
    if not hub.try_operation(
        {"type": "lot.hold", "hold": "recall-2" if IS_CONTROL else "recall", "item": "insulin", "lot": "L2"}
    ):
        return
    fleet.connect(laptop, idle_seconds=0)
    print(
        f"release: {hub.get_receipt(release)}; holds: {hub.list_items('/v1/holds')}; conflicts: {hub.list_items('/v1/conflicts')}"
    )
    receipt = hub.try_operation(build_stock("issue", "north", "insulin", 1, lot="L2"))
    check_condition(not receipt, f"issue of lot L2, whose hold no admin has released: {receipt}")


run_fleet_scenario(run_test)
