"""After a wipe, a clerk's retry of a saved write must not be refused as unsaved (G16, G17).

--control: the clerk works on a node that has only the `writer` role.
"""

from fault_tests.harness.access import sign_in_clerk
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.retries import is_definite_refusal, send_lines, wipe_device
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    laptop = fleet.add_device("laptop", roles=("writer",) if IS_CONTROL else ("admin", "writer"))
    laptop.write_confirmed({"type": "task.create", "task": "unload", "site": "north", "title": "Unload the truck"})
    laptop.write_confirmed({"type": "task.claim", "task": "unload"})
    operations = [
        build_stock("receive", "north", "rice", 40, operator="amina"),
        {"type": "task.handoff", "task": "unload", "to": "hub", "operator": "amina"},
    ]
    receipts = send_lines(laptop, operations, "delivery-1", token=sign_in_clerk(laptop, "amina"))["items"]
    fleet.connect(laptop, idle_seconds=0)
    wipe_device(fleet, laptop)
    response = send_lines(laptop, operations, "delivery-1", token=laptop.open_session("amina", "1234"))
    check_condition(not is_definite_refusal(response), f"the retry of {receipts[0]['id']} gets {response}")


run_fleet_scenario(run_test)
