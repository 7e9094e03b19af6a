"""Escrow: the rows need a count if a device is removed or wiped before it has acknowledged their protection.

An admin's laptop protects an item in a write that depends on a destroyed one, so a waiver confirms it. The offline tablet-1 issues all
100 units, and is then removed. With --wipe, it is wiped instead. With --control, the protection follows the waiver.
"""

import re
import shutil
import sys

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def waive_dependency(fleet, laptop, operation):
    """Destroys every copy of an entry on which `operation` of `laptop` depends, and runs the advised waiver."""
    neighbour = fleet.add_device("neighbour", ["office"], relay=laptop)
    fleet.connect(laptop, neighbour, idle_seconds=0)
    fleet.disconnect(laptop)
    lost_receipt = neighbour.put_value("note", "lost")
    wait_until(lambda: laptop.get_receipt(lost_receipt), "the entry on the laptop")
    receipt = laptop.write_operation(operation)
    for node in (laptop, neighbour):
        node.stop_process()
    shutil.rmtree(neighbour.directory / "data")
    for path in (laptop.directory / "data/wal").iterdir():
        path.unlink()
    laptop.proxy.is_open = True
    for node in (laptop, neighbour):
        node.start_process()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+)", " ".join(fleet.hub.get_json("/v1/status")["problems"])),
        "the advice to waive",
    )
    wait_until(lambda: fleet.hub.run_command(*command[1].split(), check=False).returncode == 0, "the waiver")
    wait_until(lambda: fleet.hub.get_receipt(receipt)["status"] == "confirmed", "the dependent write")
    laptop.run_command("storage", "acknowledge-loss", check=False)
    fleet.connect(laptop, idle_seconds=0)


def run_test(fleet):
    hub = fleet.hub
    offline_tablet, tablet = (fleet.add_device(name, ["north"]) for name in ("tablet-1", "tablet-2"))
    laptop = fleet.add_device("laptop", ["office"], roles=("admin", "writer"))
    # The hub becomes the escrow owner.
    hub.write_confirmed(build_protection("morphine"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(offline_tablet, tablet, laptop, idle_seconds=0)
    fleet.disconnect(offline_tablet)
    if IS_CONTROL:
        waive_dependency(fleet, laptop, {"type": "kv.delete", "key": "note"})
        laptop.write_confirmed(build_protection("insulin"))
    else:
        waive_dependency(fleet, laptop, build_protection("insulin"))
    fleet.connect(tablet, laptop, idle_seconds=PLANNING_SECONDS)
    if tablet.try_operation(build_stock("issue", "north", "insulin", 1)):
        raise RuntimeError("tablet-2 does not wait for tablet-1")
    offline_tablet.write_operation(build_stock("issue", "north", "insulin", 100))
    offline_tablet.stop_process()
    devices = [tablet]
    if "--wipe" in sys.argv:
        shutil.rmtree(offline_tablet.directory / "data")
        offline_tablet.proxy.is_open = True
        offline_tablet.start_process()
        devices.append(offline_tablet)
    else:
        hub.run_command("member", "remove", offline_tablet.name)
    fleet.connect(*devices, idle_seconds=PLANNING_SECONDS)
    print(hub.get_stock_row("north", "insulin"))
    issued_quantity = 100
    for device in devices:
        quantity, receipt = device.issue_maximum("north", "insulin", 100)
        print(f"{device.name} issued {quantity}: {receipt}")
        issued_quantity += quantity
    check_condition(issued_quantity <= 100, f"the tablets issued {issued_quantity} of 100 units")


run_fleet_scenario(run_test)
