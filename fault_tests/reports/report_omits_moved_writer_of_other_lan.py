"""A report names each writer whose work it may lack.

A tablet whose `--site` is not `camp-1` is limited to that site, and issues 30 there offline. An admin then limits it to
`camp-2`. With --control, its sites stay unchanged.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device("tablet", ["camp-1"])
    tablet.write_confirmed(build_stock("receive", "camp-1", "rice", 100))

    def list_writer_names():
        return [writer["name"] for writer in hub.get_json("/v1/reports/site", site="camp-1")["unsynchronized_writers"]]

    fleet.disconnect(tablet)
    tablet.write_operation(build_stock("issue", "camp-1", "rice", 30))
    wait_until(lambda: "tablet" in list_writer_names(), "a report that names the offline tablet")
    if not IS_CONTROL:
        hub.write_confirmed({"type": "member.set_sites", "member": "tablet", "sites": ["camp-2"]})
    names = list_writer_names()
    check_condition("tablet" in names, f"expected the tablet among unsynchronized_writers, got {names}")


run_fleet_scenario(run_test)
