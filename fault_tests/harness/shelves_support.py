"""Adds helpers for the start of a protection to the fleet of `rights_support`."""

from fault_tests.harness.rights_support import *

# Automatic writes are planned once per second.
PLANNING_SECONDS = 4


def protect_existing_stock(fleet, offline_device, online_device):
    """Protects 100 units of insulin at `north` after `offline_device` has received them and disconnected."""
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(offline_device, online_device, idle_seconds=0)
    fleet.disconnect(offline_device)
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.connect(online_device)


def check_issued_total(fleet, issued_quantity, devices):
    """Lets each of `devices` issue its maximum, and checks that the total with `issued_quantity` is at most 100."""
    print(fleet.hub.get_stock_row("north", "insulin"))
    for device in devices:
        quantity, receipt = device.issue_maximum("north", "insulin", 100)
        print(f"{device.name} issued {quantity}: {receipt}")
        issued_quantity += quantity
    fleet.check_condition(issued_quantity <= 100, f"the devices issued {issued_quantity} of 100 units")
