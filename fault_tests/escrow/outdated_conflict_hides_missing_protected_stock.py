"""Escrow: a device takes only what remains, so a row from which an open conflict takes goods needs a count before it is shared.

A row is counted at 100. An hour later, an offline tablet issues 50, which a hold makes a conflict. The hold is released, two
periods pass, and the item becomes protected. With --waiver, an unrelated write is waived instead. With --control, neither happens.
"""

import re
import sys

from fault_tests.harness.aging import advance_short_periods
from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.damage import DAMAGED_VALUE
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import PLANNING_SECONDS, wait_until


def waive_offline_write(fleet, device, later_operation):
    """Damages both copies of an offline write of `device` that `later_operation` follows, and runs the advised waiver."""
    fleet.disconnect(device)
    device.put_value("note", "first")
    device.put_value("note", DAMAGED_VALUE)
    receipt = device.write_operation(later_operation)
    device.stop_process()
    for path in [*(device.directory / "data/wal").iterdir(), device.directory / "data/integrity/synced-end"]:
        for match in re.finditer(DAMAGED_VALUE.encode(), path.read_bytes()):
            with open(path, "r+b") as file:
                file.seek(match.start())
                file.write(b"\0")
    device.proxy.is_open = True
    device.start_process()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+ --keep [-,0-9]+)", " ".join(device.get_json("/v1/status")["problems"])),
        "the advice to waive",
    )
    wait_until(lambda: fleet.hub.run_command(*command[1].split(), check=False).returncode == 0, "the waiver")
    wait_until(lambda: fleet.hub.get_receipt(receipt)["status"] == "confirmed", "the later write")
    device.run_command("storage", "acknowledge-loss")
    fleet.connect(device, idle_seconds=0)


def run_test(fleet):
    hub, tablets = fleet.hub, [fleet.add_device(name, ["north"]) for name in ("tablet-1", "tablet-2")]
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    hub.write_confirmed(build_stock("count", "north", "insulin", 100))
    fleet.connect(*tablets, idle_seconds=0)
    advance_clocks(fleet.nodes, 3600)
    fleet.disconnect(tablets[0])
    hub.write_confirmed({"type": "lot.hold", "hold": "check", "item": "insulin"})
    tablets[0].write_operation(build_stock("issue", "north", "insulin", 50))
    fleet.connect(*tablets, idle_seconds=0)
    hub.write_confirmed({"type": "lot.release", "hold": "check"})
    if len(hub.list_items("/v1/conflicts")) != 1:
        raise RuntimeError(f"expected one conflict, got {hub.list_items('/v1/conflicts')}")
    if "--waiver" in sys.argv and not IS_CONTROL:
        waive_offline_write(fleet, fleet.add_device("other", ["south"]), {"type": "kv.delete", "key": "note"})
    elif not IS_CONTROL:
        advance_short_periods(hub, 2)
    hub.write_confirmed(build_protection("insulin"))
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    print(hub.get_stock_row("north", "insulin"))
    issued_quantity = 50
    for tablet in tablets:
        quantity, receipt = tablet.issue_maximum("north", "insulin", 100)
        print(f"{tablet.name} issued {quantity}: {receipt}")
        issued_quantity += quantity
    check_condition(issued_quantity <= 100, f"the tablets issued {issued_quantity} of 100 units")


run_fleet_scenario(run_test)
