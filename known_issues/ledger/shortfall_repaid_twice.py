"""On a row with an older shortfall, every corrected inflow repays the same new shortfall again, so the
stock depends on the order of the corrections. `--control` corrects the same three conflicts in the reverse order.
"""

from ledger_support import *


def run_test(fleet):
    hub, truck = fleet.hub, fleet.add_device("truck")
    hub.write_lines(
        [build_stock("receive", "camp", "rice", 40), build_stock("receive", "depot", "rice", 100)]
    )
    fleet.synchronize(truck)
    # An earlier double issue was corrected, which left a shortfall of 40. Every node has seen it.
    for node in (hub, truck):
        node.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(truck)
    hub.correct_groups()
    fleet.synchronize(truck)

    # The truck has not seen the reservation. It delivers 30, issues them, and delivers 30 more.
    hub.write_operation(build_stock("reserve", "depot", "rice", 90, reservation="R1"))
    move = build_transfer("stock.move", "depot", "camp", "rice", 30)
    first_move, issue, second_move = truck.write_lines(
        [move, build_stock("issue", "camp", "rice", 30), move]
    )
    fleet.synchronize(truck)
    conflicts = [issue, first_move, second_move]
    for conflict in reversed(conflicts) if IS_CONTROL else conflicts:
        hub.write_operation({"type": "conflict.correct", "id": conflict["id"]})
    fleet.check_stock("depot", "rice", 40)
    fleet.check_stock("camp", "rice", 30)


run_scenario(run_test)
