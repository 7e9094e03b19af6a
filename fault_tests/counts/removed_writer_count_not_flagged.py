"""L7: a count that is rejected as `writer_revoked` and disagrees with the balance never sets `needs_recount`,
even after its group is corrected. `--control` does not remove the tablet.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "camp", "insulin", 100))
    fleet.synchronize(tablet)
    tablet.write_operation(build_stock("count", "camp", "insulin", 30))
    last_receipt = tablet.write_operation(build_stock("issue", "camp", "insulin", 10))
    if not IS_CONTROL:
        hub.run_command("member", "remove", "tablet")
    fleet.upload_entries(tablet, last_receipt)
    print("corrected groups:", [(group["conflict_count"], group["changes"]) for group in hub.correct_groups()])
    fleet.check_stock("camp", "insulin", 20)


run_fleet_scenario(run_test)
