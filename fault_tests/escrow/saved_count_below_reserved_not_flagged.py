"""L7: a count that is saved with `precheck=false`, is rejected, and disagrees with the balance sets no `needs_recount`.

`--control` leaves out the reservation that rejects it.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "camp", "insulin", 100))
    if not IS_CONTROL:
        hub.write_operation(build_stock("reserve", "camp", "insulin", 50, reservation="R1"))
    print(hub.call_api("POST", "/v1/operations?precheck=false", build_stock("count", "camp", "insulin", 30)))
    fleet.check_stock("camp", "insulin", 30)


run_fleet_scenario(run_test)
