"""A hub keeps the correction that it took as a writer, although docs/formats/clocks.md says that a hub has none (L13).

The first hub's clock is 400 days behind while two hubs with right clocks are added as docs/operations.md says: first
as writers. The operator then sets that clock and restarts every hub, so all three system clocks are right. A lot
expired 30 days ago. `--control` gives the first hub a right clock from the start.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS, format_time, restart_with_clock_offset
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    restart_with_clock_offset(fleet.hub, 0 if IS_CONTROL else -400 * DAY_SECONDS)
    wait_until(lambda: fleet.hub.get_json("/v1/status")["quorum"], "a quorum on the hub")
    hubs = [fleet.add_device(name) for name in ("hub-2", "hub-3")]
    fleet.connect(*hubs)
    for hub in hubs:
        fleet.hub.run_command("member", "add", hub.public_key, "--name", hub.name, "--role=confirmer", "--role=writer")
    for hub in (fleet.hub, *hubs):
        restart_with_clock_offset(hub, 0)
    wait_until(lambda: all(hub.get_json("/v1/status")["quorum"] for hub in fleet.nodes), "a quorum on every hub")
    expires_on = format_time(time.time() - 30 * DAY_SECONDS)[:10]
    fleet.hub.write_confirmed({"type": "lot.set", "item": "insulin", "lot": "old", "expires_on": expires_on})
    fleet.hub.write_confirmed(build_stock("receive", "camp", "insulin", 100, lot="old"))
    fleet.connect(*hubs, idle_seconds=5)
    for hub in (fleet.hub, *hubs):
        status, node_time = hub.get_json("/v1/status"), hub.get_json("/v1/stocktake-sheet", site="camp")["time"]
        print(hub.name, node_time, [status[field] for field in ("problems", "notices", "warnings")])
        receipt = hub.try_operation(build_stock("issue", "camp", "insulin", 1, lot="old"))
        check_condition(not receipt, f"{hub.name}: issue of a lot that expired on {expires_on}: {receipt}")


run_fleet_scenario(run_test)
