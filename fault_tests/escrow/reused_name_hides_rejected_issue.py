"""A removed tablet's `guaranteed` issue must flag its row, also if its name now belongs to a device of another site.

--trigger=moved: no name is reused. The admin moves the offline tablet to another site, and then removes it.
--control: the new device has another name, and the tablet is not moved.
"""

from fault_tests.harness.access import create_invitation, join_device
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    tablet = join_device(fleet, create_invitation(hub, "tablet-7", "--site=north"), "old")
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    wait_until(lambda: tablet.get_reserved_quantities("confirmed").get("tablet-7"), "the share of tablet-7")
    fleet.disconnect(tablet)
    trigger = None if IS_CONTROL else get_option("trigger", "reuse")
    if trigger == "moved":
        hub.write_confirmed({"type": "member.set_sites", "member": "tablet-7", "sites": ["south"]})
    hub.run_command("member", "remove", "tablet-7")
    wait_until(lambda: hub.get_stock_row("north", "insulin").get("needs_recount"), "the release of the share")
    hub.write_confirmed(build_stock("count", "north", "insulin", 100))
    name = "tablet-7" if trigger == "reuse" else "tablet-8"
    join_device(fleet, create_invitation(hub, name, "--site=south"), "new").stop_process()

    issue = tablet.write_operation(build_stock("issue", "north", "insulin", 60))
    if not issue["guaranteed"]:
        raise RuntimeError(f"expected a guaranteed issue, got {issue}")
    tablet.proxy.is_open = True
    receipt = wait_until(lambda: (item := hub.get_receipt(issue))["status"] == "confirmed" and item, "the merge")
    row = hub.get_stock_row("north", "insulin")
    print(f"receipt: {receipt}\nconflict count: {len(hub.list_items('/v1/conflicts'))}")
    check_condition(row.get("needs_recount"), f"40 units are on the shelf, and the row is {row}")
    second_issue = hub.try_operation(build_stock("issue", "north", "insulin", 100, before_count=[]))
    check_condition(not second_issue, f"the owner's issue of 100 units: {second_issue}")


run_fleet_scenario(run_test)
