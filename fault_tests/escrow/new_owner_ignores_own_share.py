"""An issue within a tablet's unconfirmed share must apply, although the merge first makes that tablet the escrow owner.

--control: the owner stays.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    owner = fleet.add_device("owner", ["north"], roles=("admin", "writer"))
    tablet = fleet.add_device("tablet", ["north"], relay=owner)
    hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": "owner"})
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(owner, tablet)
    fleet.disconnect(owner)
    owner.write_operation(build_stock("receive", "north", "insulin", 60))
    wait_until(lambda: tablet.get_reserved_quantities().get("tablet") == 30, "the tablet's share")
    fleet.disconnect(tablet)
    owner.write_operation(build_stock("issue", "north", "insulin", 30))
    if not IS_CONTROL:
        owner.write_operation({"type": "site.set", "site": "north", "escrow_owner": "tablet"})
        wait_until(
            lambda: any(
                (entry.get("operation") or {}).get("owner") == "tablet" for entry in owner.list_items("/v1/history")
            ),
            "the transfer to the tablet",
        )
    receipt = tablet.write_operation(build_stock("issue", "north", "insulin", 10))
    fleet.connect(owner)
    fleet.connect(owner, tablet)
    receipt, row = hub.get_receipt(receipt), hub.get_stock_row("north", "insulin")
    check_condition(receipt["outcome"] == "applied", f"an issue of 10 from a share of 30: {receipt}; {row}")


run_fleet_scenario(run_test)
