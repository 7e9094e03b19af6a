"""D3: A tablet that is offline when an item becomes protected must not issue the units that another gets as its share.

--control: the tablet disconnects only after it has its own share.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until


def run_test(fleet):
    hub = fleet.hub
    offline_tablet, tablet = fleet.add_device("tablet-1", ["north"]), fleet.add_device("tablet-2", ["north"])
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(offline_tablet, idle_seconds=0)
    if not IS_CONTROL:
        fleet.disconnect(offline_tablet)
    hub.write_confirmed(build_protection("insulin"))
    poll_until(hub.get_reserved_quantities, 10)
    fleet.connect(tablet, *[offline_tablet] * IS_CONTROL, idle_seconds=1)
    if IS_CONTROL:
        fleet.disconnect(offline_tablet)
    issues = [(offline_tablet, 40), (offline_tablet, 40), (tablet, 40)]
    total = sum(count for node, count in issues if node.try_operation(build_stock("issue", "north", "insulin", count)))
    check_condition(total <= 100, f"the tablets issued {total} of 100 units")

    fleet.connect(offline_tablet, tablet, idle_seconds=1)
    issue = build_stock("issue", "north", "insulin", 5)
    check_condition(poll_until(lambda: tablet.try_operation(issue), 20), "an issue after the reconnection")


run_fleet_scenario(run_test)
