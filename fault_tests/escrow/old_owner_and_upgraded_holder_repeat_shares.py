"""An escrow owner on release 0.3.0 and an upgraded holder grant and return one share without end.

The owner is an admin's tablet that is limited to its site, and that protected the item.
`--control` upgrades the owner too.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import wait_until


def run_fleet(fleet):
    hub = fleet.hub
    fleet.device_binary = OLD_BINARIES["0.3.0"]
    owner = fleet.add_device("owner", ["north"], roles=("admin", "writer"))
    holder = fleet.add_device("holder", ["north"])
    # This device keeps the database at rules 5.
    fleet.disconnect(fleet.add_device("truck", ["south"]))
    owner.write_confirmed(build_protection("insulin"))
    owner.write_confirmed(build_stock("receive", "north", "insulin", 100))
    wait_until(lambda: hub.get_reserved_quantities().get("holder"), "the share of the holder")
    fleet.connect(owner, holder)
    for node in (hub, holder, owner) if IS_CONTROL else (hub, holder):
        upgrade_node(node)
    time.sleep(10)
    length, shares = hub.get_json("/v1/digest")["length"], []
    for _ in range(80):
        shares.append(holder.get_reserved_quantities().get("holder", 0))
        time.sleep(0.25)
    entries = hub.list_items("/v1/history", **{"from": length})
    print([(entry["writer"], entry["operation"]["type"]) for entry in entries[:6]])
    check_condition(len(entries) < 3, f"the idle fleet wrote {len(entries)} entries in 20 s")
    check_condition(all(shares), f"the holder had no share in {shares.count(0)} of {len(shares)} reads")


run_fleet_scenario(run_fleet, OLD_BINARIES["0.3.0"])
