"""G16: a replacement tablet has its predecessor's name and reservation. Correcting the predecessor's `writer_revoked`
issue rejects the replacement's `guaranteed` one. `--control` leaves out the correction.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    hub.write_operations(
        [
            build_stock("receive", "camp", "insulin", 100),
            build_stock("reserve", "camp", "insulin", 10, reservation="R1", holder="tablet"),
        ]
    )
    predecessor = fleet.add_offline_device("tablet")
    old_issue = predecessor.write_operation(build_stock("issue", "camp", "insulin", 4, reservation="R1"))
    hub.run_command("member", "remove", "tablet")
    replacement = fleet.add_offline_device("replacement", member_name="tablet")
    issue = replacement.write_operation(build_stock("issue", "camp", "insulin", 8, reservation="R1"))
    fleet.upload_entries(predecessor, old_issue)
    if not IS_CONTROL:
        hub.correct_groups()
    fleet.synchronize(replacement)
    receipt = hub.get_receipt(issue)
    check_condition(
        not issue["guaranteed"] or receipt["outcome"] == "applied",
        f"guaranteed={issue['guaranteed']}, outcome={receipt['outcome']}, reason={receipt['reason']}",
    )


run_fleet_scenario(run_test)
