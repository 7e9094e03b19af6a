"""Escrow: if the device for which a protection waits is removed, its site's rows need a count.

Of more than 64 unlimited devices, two have requested the shares of a site. An item becomes protected while tablet-1 is
offline. It issues all 100 units, and is removed. With --control, the fleet has only the two tablets.
"""

from fault_tests.harness.escrow import check_issued_total, protect_existing_stock
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until

IDLE_DEVICE_COUNT = 0 if IS_CONTROL else 64


def add_idle_devices(fleet):
    members = []
    for index in range(IDLE_DEVICE_COUNT):
        node = fleet.create_node(f"idle-{index}")
        node.initialize(fleet.hub)
        members.append({"name": node.name, "public_key": node.public_key, "roles": ["writer"]})
    if members:
        fleet.hub.call_api("POST", "/v1/members", members)


def run_test(fleet):
    hub = fleet.hub
    add_idle_devices(fleet)
    offline_tablet, tablet = fleet.add_device("tablet-1"), fleet.add_device("tablet-2")
    hub.write_confirmed(build_protection("morphine"))
    hub.write_confirmed(build_stock("receive", "north", "morphine", 90))
    fleet.connect(offline_tablet, tablet, idle_seconds=0)
    for device in (offline_tablet, tablet):
        issue = build_stock("issue", "north", "morphine", 1)
        wait_until(lambda: device.call_api("POST", "/v1/operations", issue), f"a share for {device.name}")
    protect_existing_stock(fleet, offline_tablet, tablet)
    if hub.get_reserved_quantities(item="insulin"):
        raise RuntimeError("the owner granted shares of insulin, expected it to wait for tablet-1")
    offline_tablet.write_operation(build_stock("issue", "north", "insulin", 100))
    hub.run_command("member", "remove", offline_tablet.name)
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    check_issued_total(fleet, 100, [tablet])


run_fleet_scenario(run_test)
