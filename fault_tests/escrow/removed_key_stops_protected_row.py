"""A removed key cannot stop other members' issues of a protected item.

An admin removes one of a site's two tablets, whose key then signs a count and uploads it. The other tablet issues one unit
of its share. With --control, the removed key signs a value instead.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, issue = fleet.hub, build_stock("issue", "north", "insulin", 1, before_count=[])
    removed_tablet, tablet = (fleet.add_device(name, ["north"]) for name in ("removed", "tablet"))
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    wait_until(lambda: tablet.get_reserved_quantities("confirmed").get("tablet"), "the share of the tablet")
    fleet.connect(removed_tablet, tablet)
    fleet.disconnect(removed_tablet)
    hub.run_command("member", "remove", "removed")
    wait_until(lambda: hub.get_stock_row("north", "insulin").get("needs_recount"), "the flag of the removal")
    hub.write_confirmed(build_stock("count", "north", "insulin", 100))
    wait_until(lambda: tablet.try_operation(issue), "an issue after the count")
    operation = (
        {"type": "kv.put", "key": "k", "value": 1} if IS_CONTROL else build_stock("count", "north", "insulin", 1)
    )
    receipt = removed_tablet.write_operation(operation)
    removed_tablet.proxy.is_open = True
    wait_until(lambda: hub.get_receipt(receipt)["status"] == "confirmed", "the upload of the removed tablet")
    fleet.connect(tablet)
    receipt = tablet.try_operation(issue)
    check_condition(receipt, f"expected a receipt for the issue; row={hub.get_stock_row('north', 'insulin')}")


run_fleet_scenario(run_test)
