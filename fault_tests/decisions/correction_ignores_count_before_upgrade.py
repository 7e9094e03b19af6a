"""L23, L24: after `kumo rules upgrade`, correcting a conflict from 0.1.0 subtracts goods that a later count already
includes, and a corrected acceptance of a cancelled handoff records nothing. Neither sets `needs_recount`.

`--control` upgrades before the operations instead of after them.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.waiting import wait_until


def upgrade_fleet(fleet, tablet):
    for node in fleet.nodes:
        node.stop_process()
        node.binary = BINARY
        node.start_process()
    tablet.proxy.is_open = not fleet.uses_bundles
    wait_until(lambda: fleet.hub.get_json("/v1/status")["quorum"], "a quorum on the upgraded hub")
    fleet.hub.run_command("rules", "upgrade")
    fleet.synchronize(tablet)


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    if IS_CONTROL:
        upgrade_fleet(fleet, tablet)
    hub.write_operations(
        [
            build_stock("receive", "depot", "rice", 40),
            build_stock("receive", "depot", "nets", 100),
            build_transfer("handoff.offer", "depot", "camp", "nets", 30, handoff="WB-1"),
        ]
    )
    fleet.synchronize(tablet)
    hub.write_operations([build_stock("issue", "depot", "rice", 40), {"type": "handoff.cancel", "handoff": "WB-1"}])
    tablet.write_operations([build_stock("issue", "depot", "rice", 40), {"type": "handoff.accept", "handoff": "WB-1"}])
    fleet.synchronize(tablet)
    # The count follows the confirmed conflict, and has seen every entry.
    hub.write_operations([build_stock("receive", "depot", "rice", 100), build_stock("count", "depot", "rice", 60)])
    fleet.synchronize(tablet)
    if not IS_CONTROL:
        upgrade_fleet(fleet, tablet)
    fleet.check_stock("depot", "rice", 60)
    print(
        "corrected groups:", [(group["cause"]["operation"]["type"], group["changes"]) for group in hub.correct_groups()]
    )
    for site, item, expected in [("depot", "rice", 60), ("depot", "nets", 70), ("camp", "nets", 30)]:
        fleet.check_stock(site, item, expected)


run_fleet_scenario(run_test, OLD_BINARIES["0.1.0"], OLD_BINARIES["0.1.0"])
