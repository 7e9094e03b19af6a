"""A report names each writer whose work it may lack.

A tablet issues 30 offline, and an admin removes it. Both run release 0.1.0, which keeps no record of contacts, and the hub
is upgraded afterwards. Needs KUMO_BINARY_25C4FD6. `--control` runs the present release from the start.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until


def run_test(fleet):
    hub = fleet.hub

    def restart_hub(binary):
        hub.stop_process()
        hub.binary = binary
        hub.start_process()
        wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the restarted hub")
        hub.write_confirmed(build_stock("receive", "tablet", "oil", 1))

    fleet.device_binary = hub.binary
    tablet = fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "tablet", "rice", 100))
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    tablet.write_operation(build_stock("issue", "tablet", "rice", 30))
    if IS_CONTROL:
        wait_until(lambda: hub.list_items("/v1/fleet", search="tablet")[0]["seconds_since_contact"] >= 5, "5 s offline")
    hub.run_command("member", "remove", "tablet")
    restart_hub(hub.binary)
    restart_hub(BINARY)

    def is_tablet_named():
        writers = hub.get_json("/v1/reports/site", site="tablet")["unsynchronized_writers"]
        return "tablet" in [writer["name"] for writer in writers]

    check_condition(poll_until(is_tablet_named, 10), "the site's report names the removed tablet")


run_fleet_scenario(run_test, BINARY if IS_CONTROL else OLD_BINARIES["0.1.0"])
