"""A clerk on an admin's node must not release another member's reservation, or complete its task (docs/api.md, Access).

The clerk passes each row's `instance`, as docs/ledger.md advises for a form. --control omits that field.
"""

from fault_tests.harness.access import sign_in_clerk
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    tablet.write_confirmed(build_stock("receive", "north", "rice", 100))
    tablet.write_confirmed(build_stock("reserve", "north", "rice", 100, reservation="clinic"))
    tablet.write_confirmed({"type": "task.create", "task": "unload", "site": "north", "title": "Unload the truck"})
    tablet.write_confirmed({"type": "task.claim", "task": "unload"})
    fleet.connect(tablet, idle_seconds=0)
    token = sign_in_clerk(hub, "amina")
    for route, operation in [
        ("reservations", {"type": "stock.release", "reservation": "clinic"}),
        ("tasks", {"type": "task.complete", "task": "unload"}),
    ]:
        instance = {} if IS_CONTROL else {"instance": hub.list_items(f"/v1/{route}", instances="true")[0]["instance"]}
        hub.try_operation({**operation, **instance, "operator": "amina"}, token)
        fleet.connect(tablet, idle_seconds=0)
        row_count = len(tablet.list_items(f"/v1/{route}", view="confirmed"))
        check_condition(row_count == 1, f"{row_count} {route} after the clerk's {operation['type']}; expected 1")


run_fleet_scenario(run_test)
