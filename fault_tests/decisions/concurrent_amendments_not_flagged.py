"""L19: concurrent amendments to different quantities set no flag if one device amends twice.

An issue of 40 is right. Two disconnected nodes amend it to 4, and one of them then amends it back to 40. The other's
amendment merges last. `--control` amends it to 41 instead, which the rules flag.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_amendment, build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_offline_device("camp")
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    issue = hub.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)
    camp.write_operation(build_amendment(issue, "rice", 4))
    hub.write_operation(build_amendment(issue, "rice", 4))
    hub.write_operation(build_amendment(issue, "rice", 41 if IS_CONTROL else 40))
    fleet.synchronize(camp)
    fleet.check_stock("camp", "rice", 59 if IS_CONTROL else 60, accepts_early_receipt=True)


run_fleet_scenario(run_test)
