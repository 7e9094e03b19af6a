"""A clerk's retry of a saved write must get the first attempt's receipt, also on an admin's node (G15, G17).

--control: the clerk works on a node that has only the `writer` role.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError


def run_test(fleet):
    node = fleet.add_device("laptop", roles=("writer",) if IS_CONTROL else ("admin", "writer"))
    node.add_account("ann", "clerk", pin="123456")
    token = node.open_session("ann", "123456")
    node.write_confirmed({"type": "task.create", "task": "unload", "site": "north", "title": "Unload the truck"})
    node.write_operation({"type": "task.claim", "task": "unload", "operator": "ann"}, token=token)
    handoff = {"type": "task.handoff", "task": "unload", "to": "hub", "operator": "ann"}

    def send_handoff():
        return node.call_api("POST", "/v1/operations", handoff, {"Idempotency-Key": "handoff-1"}, token=token)["id"]

    first_id = send_handoff()
    try:
        answer = send_handoff()
    except RequestError as error:
        answer = str(error)
    check_condition(answer == first_id, f"the retry of {first_id} gets {answer}")


run_fleet_scenario(run_test)
