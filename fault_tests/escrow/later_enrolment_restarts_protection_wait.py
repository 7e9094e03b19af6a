"""Escrow: the wait for a protection ends once every writer has acknowledged it.

The only tablet of `north` is its escrow owner, and issues insulin after every member has acknowledged the protection. An
admin then enrols a spare laptop, which never starts, and later removes it. That laptop cannot have missed the protection,
so the tablet must keep issuing. With --control, `north` has a second tablet, so that the owner has granted a share.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def run_test(fleet):
    devices = [fleet.add_device(f"tablet-{index}", ["north"]) for index in range(2 if IS_CONTROL else 1)]
    owner, issue = devices[0], build_stock("issue", "north", "insulin", 1)
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": owner.name})
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.connect(*devices, idle_seconds=PLANNING_SECONDS)
    wait_until(lambda: owner.write_confirmed(issue), "the first protected issue")

    laptop = fleet.create_node("spare-laptop")
    laptop.initialize(fleet.hub)
    fleet.hub.run_command("member", "add", laptop.public_key, "--name", laptop.name, "--role=writer")
    fleet.connect(*devices, idle_seconds=PLANNING_SECONDS)
    check_condition(owner.try_operation(issue), "the owner issues after the enrolment")
    fleet.hub.run_command("member", "remove", laptop.name)
    fleet.connect(*devices, idle_seconds=PLANNING_SECONDS)
    check_condition(owner.try_operation(issue), "the owner issues after the removal")


run_fleet_scenario(run_test)
