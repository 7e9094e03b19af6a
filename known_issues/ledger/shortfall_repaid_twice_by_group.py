"""`kumo conflicts correct` repays one new shortfall twice on a row that has an older one.

`--control` leaves out the older shortfall.
"""

from ledger_support import *


def run_test(fleet):
    hub, devices = fleet.hub, [fleet.add_device("ana"), fleet.add_device("bo")]
    # A group is corrected in the order of the entry ids, so the device with the smaller log id writes the issue.
    camp, truck = sorted(
        devices,
        key=lambda node: node.write_operation({"type": "kv.put", "key": node.name, "value": 1})[
            "id"
        ],
    )
    hub.write_lines(
        [build_stock("receive", "camp", "rice", 40), build_stock("receive", "depot", "rice", 100)]
    )
    fleet.synchronize(camp)
    for node in [hub] if IS_CONTROL else [hub, camp]:
        node.write_operation(build_stock("issue", "camp", "rice", 40))
    fleet.synchronize(camp)
    hub.correct_groups()
    fleet.synchronize(truck, camp)

    hub.write_operation(build_stock("reserve", "depot", "rice", 90, reservation="R1"))
    truck.write_lines([build_transfer("stock.move", "depot", "camp", "rice", 30)] * 2)
    camp.import_bundle(truck)
    issue = camp.write_operation(build_stock("issue", "camp", "rice", 30))
    fleet.synchronize(camp)
    hub.run_command("conflicts", "correct", issue["id"])
    fleet.check_stock("depot", "rice", 40)
    fleet.check_stock("camp", "rice", 30)


run_scenario(run_test)
