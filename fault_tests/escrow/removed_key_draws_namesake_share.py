"""A removed tablet's rejected issue must not reduce the share of the tablet that has replaced it under the same name.

--control: the replacement has another name.
"""

from fault_tests.harness.access import create_invitation, join_device
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    lost_tablet = join_device(fleet, create_invitation(hub, "tablet-7", "--site=north"), "old")
    other_tablet = join_device(fleet, create_invitation(hub, "tablet-1", "--site=north"), "other")
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    wait_until(lambda: lost_tablet.get_reserved_quantities("confirmed").get("tablet-7") == 50, "the first share")
    fleet.disconnect(lost_tablet)

    name = "tablet-8" if IS_CONTROL else "tablet-7"
    hub.run_command("member", "remove", "tablet-7")
    wait_until(lambda: hub.get_stock_row("north", "insulin").get("needs_recount"), "the release of the share")
    replacement = join_device(fleet, create_invitation(hub, name, "--site=north"), "new")
    hub.write_confirmed(build_stock("count", "north", "insulin", 100))
    wait_until(lambda: replacement.get_reserved_quantities("confirmed").get(name) == 50, "the replacement's share")
    fleet.disconnect(replacement)

    # The removed tablet turns up, and issues 50 units before it reaches the hub. The clerks count the other 50.
    issue = lost_tablet.write_operation(build_stock("issue", "north", "insulin", 50))
    lost_tablet.proxy.is_open = True
    wait_until(lambda: hub.get_receipt(issue)["status"] == "confirmed", "the removed tablet's upload")
    lost_tablet.stop_process()
    print(f"shares after the upload: {hub.get_reserved_quantities()}")
    hub.write_confirmed(build_stock("count", "north", "insulin", 50))
    fleet.connect(other_tablet)

    total_quantity = 0
    for tablet in (other_tablet, replacement):
        quantity, receipt = tablet.issue_maximum("north", "insulin", 50, before_count=[])
        print(f"{tablet.name} issues {quantity}: {receipt}")
        total_quantity += quantity
    fleet.connect(other_tablet, replacement, idle_seconds=0)
    print(f"final row: {hub.get_stock_row('north', 'insulin')}")
    check_condition(total_quantity <= 50, f"the two members issued {total_quantity} of 50 counted units")


run_fleet_scenario(run_test)
