"""A device with a correct clock must refuse an expired lot, also if one of three hubs has a wrong clock (G1).

The device's hub is 400 days behind, and the lot expired 30 days ago. --control leaves that clock correct.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS, format_date
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import receive_dated_lot
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    for name in ("hub-2", "hub-3"):
        node = fleet.create_node(name)
        node.initialize(hub, "--peer", f"hub=127.0.0.1:{hub.peer_port}")
        node.start_process()
        hub.run_command("member", "add", node.public_key, "--name", name, "--role=confirmer", "--role=writer")
    receive_dated_lot(hub, "insulin", "old", 100, -30)
    hub.stop_process()
    hub.start_process(*([] if IS_CONTROL else [f"--clock-offset-seconds={-400 * DAY_SECONDS}"]))
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    # The hubs sample each other's clocks, and then the tablet samples its hub's.
    time.sleep(8)
    tablet = fleet.add_device("tablet")
    time.sleep(6)
    fleet.disconnect(tablet)
    receipt = tablet.try_operation(build_stock("issue", "north", "insulin", 1, lot="old"))
    check_condition(not receipt, f"issue of a lot that expired on {format_date(-30)}: {receipt}")


run_fleet_scenario(run_test)
