"""K20 (L26): a claim and a completion act on another task with the same UUID name, in 1 of 32 cases.

`--control` uses names without a UUID.
"""

import uuid

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    prefix = "mission" if IS_CONTROL else str(uuid.uuid4())
    names = [f"{prefix}/task {index}" for index in range(500)]
    hub.write_operations(
        [{"type": "task.create", "task": name, "site": "north", "title": f"Repair pump {name[-3:]}"} for name in names]
    )
    for name in names:
        tablet.write_operations(
            [
                {"type": "task.create", "task": name, "site": "south", "title": f"Unload truck {name[-3:]}"},
                {"type": "task.claim", "task": name},
                {"type": "task.complete", "task": name},
            ]
        )
    fleet.synchronize(tablet)
    open_count = len(hub.list_items("/v1/tasks", site="north", view="confirmed"))
    check_condition(open_count == len(names), f"{open_count} of {len(names)} tasks that nobody completed are open")


run_fleet_scenario(run_test)
