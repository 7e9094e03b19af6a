"""A site's tablets must get shares of a delivery after the site's escrow owner has been moved to another site.

--control: the owner keeps the site.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until


def run_test(fleet):
    hub = fleet.hub
    owner, tablet = fleet.add_device("owner", ["north"]), fleet.add_device("tablet", ["north"])
    hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": "owner"})
    hub.write_confirmed(build_protection("insulin"))
    sites = ["north", "south"] if IS_CONTROL else ["south"]
    hub.write_confirmed({"type": "member.set_sites", "member": "owner", "sites": sites})
    tablet.write_confirmed(build_stock("receive", "north", "insulin", 100))
    poll_until(hub.get_reserved_quantities, 10)
    fleet.connect(owner, tablet, idle_seconds=0)
    receipts = [node.try_operation(build_stock("issue", "north", "insulin", 1)) for node in (tablet, owner, hub)]
    print(f"problems: {[node.get_json('/v1/status')['problems'] for node in (tablet, owner, hub)]}")
    check_condition(any(receipts), f"issues of 1 of 100 units by the tablet, the owner and the admin: {receipts}")


run_fleet_scenario(run_test)
