"""L21, W7: a group's `changes` is empty although its correction opens a handoff, so the console does not offer
"Record the movement". `--control` leaves out the count that makes the source's change 0.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operations([build_stock("receive", "depot", item, 100) for item in ("nets", "insulin")])
    fleet.synchronize(tablet)
    hub.write_operation(build_transfer("handoff.offer", "depot", "south", "nets", 5, handoff="WB-1"))
    tablet.write_operation(build_transfer("handoff.offer", "depot", "north", "insulin", 40, handoff="WB-1"))
    fleet.synchronize(tablet)
    if not IS_CONTROL:
        hub.write_operation(build_stock("count", "depot", "insulin", 60))
    [group] = hub.correct_groups()
    preview = {
        name: value
        for name, value in group.items()
        if name not in ("id", "cause", "conflict_count", "writers", "conflicts")
    }
    handoffs = hub.list_items("/v1/handoffs", item="insulin", view="confirmed")
    check_condition(
        any(preview.values()) or not handoffs, f"preview: {preview}; handoffs that the correction opened: {handoffs}"
    )


run_fleet_scenario(run_test)
