"""A replacement tablet has its predecessor's name and reservation. Correcting the predecessor's `writer_revoked`
issue rejects the replacement's `guaranteed` one. `--control` leaves out the correction.
"""

from ledger_support import *


def run_test(fleet):
    hub = fleet.hub
    hub.write_lines(
        [
            build_stock("receive", "camp", "insulin", 100),
            build_stock("reserve", "camp", "insulin", 10, reservation="R1", holder="tablet"),
        ]
    )
    predecessor = fleet.add_device("tablet")
    old_issue = predecessor.write_operation(
        build_stock("issue", "camp", "insulin", 4, reservation="R1")
    )
    hub.run_command("member", "remove", "tablet")
    replacement = fleet.add_device("replacement", member_name="tablet")
    issue = replacement.write_operation(
        build_stock("issue", "camp", "insulin", 8, reservation="R1")
    )
    fleet.upload_entries(predecessor, old_issue)
    if not IS_CONTROL:
        hub.correct_groups()
    fleet.synchronize(replacement)
    receipt = hub.get_receipt(issue)
    fleet.check_condition(
        not issue["guaranteed"] or receipt["outcome"] == "applied",
        f"guaranteed={issue['guaranteed']}, outcome={receipt['outcome']}, reason={receipt['reason']}",
    )


run_scenario(run_test)
