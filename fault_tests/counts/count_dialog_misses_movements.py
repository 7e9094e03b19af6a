"""W3, L6: an issue and a receipt of equal quantity happen while a count's dialog is open, and set no `needs_recount`.

The count is sent as the console sends it. `--control` receives 31 instead of 30.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.stock import get_confirmed_stock


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(tablet)
    shown_quantity, _ = get_confirmed_stock(tablet, "camp", "rice")
    hub.write_operation(build_stock("issue", "camp", "rice", 30))
    # The shelf is counted here, between the two movements.
    received_quantity = 31 if IS_CONTROL else 30
    hub.write_operation(build_stock("receive", "camp", "rice", received_quantity))
    fleet.synchronize(tablet)
    tablet.write_operation(build_stock("count", "camp", "rice", 70, observed_quantity=shown_quantity))
    fleet.synchronize(tablet)
    fleet.check_stock("camp", "rice", 70 + received_quantity)


run_fleet_scenario(run_test)
