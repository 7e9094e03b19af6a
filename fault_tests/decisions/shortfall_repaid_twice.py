"""L22, L23: on a row with an older shortfall, every corrected inflow repays the same new shortfall again, so the
stock depends on the order of the corrections. `--control` corrects the same three conflicts in the reverse order.

Under rules 5 new stock first repays a shortfall, so the first delivery also covers the older one. A shortfall also sets
`needs_recount` under those rules, so the quantities must be exact whether or not a row is flagged.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, truck = fleet.hub, fleet.add_offline_device("truck")
    hub.write_operations([build_stock("receive", "camp", "rice", 40), build_stock("receive", "depot", "rice", 140)])
    fleet.synchronize(truck)
    # An earlier double issue was corrected, which left a shortfall of 40. Every node has seen it.
    for node in (hub, truck):
        node.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(truck)
    hub.correct_groups()
    fleet.synchronize(truck)

    # The truck has not seen the reservation. It delivers 70, issues 30, and delivers 30 more.
    hub.write_operation(build_stock("reserve", "depot", "rice", 130, reservation="R1"))
    moves = [build_transfer("stock.move", "depot", "camp", "rice", quantity) for quantity in (70, 30)]
    first_move, issue, second_move = truck.write_operations(
        [moves[0], build_stock("issue", "camp", "rice", 30), moves[1]]
    )
    fleet.synchronize(truck)
    conflicts = [issue, first_move, second_move]
    fleet.require_open_conflicts(conflicts)
    for conflict in reversed(conflicts) if IS_CONTROL else conflicts:
        hub.write_operation({"type": "conflict.correct", "id": conflict["id"]})
    repaid_quantity = 40 if fleet.hub.get_status()["rules_version"] >= 5 else 0
    fleet.check_exact_stock("depot", "rice", 40)
    fleet.check_exact_stock("camp", "rice", 70 - repaid_quantity)


run_fleet_scenario(run_test)
