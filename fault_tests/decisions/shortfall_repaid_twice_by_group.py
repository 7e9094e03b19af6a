"""L22, L23, W7: `kumo conflicts correct` repays one new shortfall twice on a row that has an older one.

`--control` leaves out the older shortfall.

Under rules 5 new stock first repays a shortfall, so the first delivery also covers the older one. A shortfall also sets
`needs_recount` under those rules, so the quantities must be exact whether or not a row is flagged.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, devices = fleet.hub, [fleet.add_offline_device("ana"), fleet.add_offline_device("bo")]
    # A group is corrected in the order of the entry ids, so the device with the smaller log id writes the issue.
    camp, truck = sorted(
        devices, key=lambda node: node.write_operation({"type": "kv.put", "key": node.name, "value": 1})["id"]
    )
    hub.write_operations([build_stock("receive", "camp", "rice", 40), build_stock("receive", "depot", "rice", 140)])
    fleet.synchronize(camp)
    for node in [hub] if IS_CONTROL else [hub, camp]:
        node.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)
    hub.correct_groups()
    fleet.synchronize(truck, camp)

    hub.write_operation(build_stock("reserve", "depot", "rice", 130, reservation="R1"))
    moves = truck.write_operations(
        [build_transfer("stock.move", "depot", "camp", "rice", quantity) for quantity in (70, 30)]
    )
    camp.import_from(truck)
    issue = camp.write_operation(build_stock("issue", "camp", "rice", 30))
    fleet.synchronize(camp)
    fleet.require_open_conflicts([issue, *moves])
    hub.run_command("conflicts", "correct", issue["id"])
    repaid_quantity = 40 if fleet.hub.get_status()["rules_version"] >= 5 and not IS_CONTROL else 0
    fleet.check_exact_stock("depot", "rice", 40)
    fleet.check_exact_stock("camp", "rice", 70 - repaid_quantity)


run_fleet_scenario(run_test)
