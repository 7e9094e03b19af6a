"""L24, L30: a device that was offline during `kumo rules upgrade` accepts a handoff that is already accepted.
Correcting that conflict delivers a later, cancelled handoff of other goods between other sites.

`--control` gives the later handoff another name.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operations(
        [
            build_stock("receive", "depot", "rice", 100),
            build_stock("receive", "port", "insulin", 100),
            build_transfer("handoff.offer", "depot", "camp", "rice", 10, handoff="WB-1"),
        ]
    )
    fleet.synchronize(tablet)
    for node in fleet.nodes:
        node.stop_process()
        node.binary = BINARY
        node.start_process()
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the upgraded hub")
    hub.run_command("rules", "upgrade")
    for node in (hub, tablet):
        node.write_operation({"type": "handoff.accept", "handoff": "WB-1"})
    fleet.synchronize(tablet)
    name = "WB-2" if IS_CONTROL else "WB-1"
    hub.write_operations(
        [
            build_transfer("handoff.offer", "port", "clinic", "insulin", 70, handoff=name),
            {"type": "handoff.cancel", "handoff": name},
        ]
    )
    hub.correct_groups()
    for site, item, expected in [("camp", "rice", 10), ("port", "insulin", 100), ("clinic", "insulin", 0)]:
        fleet.check_stock(site, item, expected)


run_fleet_scenario(run_test, OLD_BINARIES["0.1.0"], OLD_BINARIES["0.1.0"])
