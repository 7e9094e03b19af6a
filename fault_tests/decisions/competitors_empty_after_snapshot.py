"""H11: a device that returned through a snapshot answers 200 with no competitors for its conflict, although the
competing issue is within 200,000 entries and a hub is connected. `--control` keeps the backlog too small for a snapshot.
"""

import os
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError, wait_until


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "depot", "insulin", 40))
    fleet.synchronize(tablet)
    conflict = tablet.write_operation(build_stock("issue", "depot", "insulin", 40))
    winner = hub.write_operation(build_stock("issue", "depot", "insulin", 40))
    for _ in range(1 if IS_CONTROL else 15):
        hub.write_operations(
            [build_stock("receive", "port", "rice", 1, note=os.urandom(16).hex()) for _ in range(10_000)]
        )
    if not IS_CONTROL:
        wait_until(lambda: (hub.get_json("/v1/status")["snapshot_length"] or 0) > 131_072, "a snapshot on the hub", 180)
    fleet.uses_bundles = False
    fleet.synchronize(tablet)
    tablet.proxy.is_open = True
    time.sleep(1)
    wait_until(lambda: tablet.get_json("/v1/status")["quorum"], "a quorum on the tablet")
    for node in (hub, tablet):
        try:
            ids = [item["id"] for item in node.list_items(f"/v1/conflicts/{conflict['id']}/competitors")]
            check_condition(ids == [winner["id"]], f"{node.name}: competitors={ids}")
        except RequestError as error:
            check_condition(error.code == "pruned", f"{node.name}: {error}")


run_fleet_scenario(run_test)
