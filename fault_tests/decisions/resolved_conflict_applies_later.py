"""L7, W7: a tentative conflict is closed without a change because its goods did not move. The confirmed order then
applies that entry and rejects the resolution silently, so the destination has stock that never arrived.

`--control` confirms the order that the resolving device saw.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, north, south, courier = fleet.hub, *map(fleet.add_offline_device, ["north", "south", "courier"])
    hub.write_operation(build_stock("receive", "depot", "insulin", 40))
    fleet.synchronize(north, south, courier)
    north.write_operation(build_transfer("stock.move", "depot", "north", "insulin", 40))
    time.sleep(1.1)  # Entries are ordered by their timestamps in whole seconds.
    move = south.write_operation(build_transfer("stock.move", "depot", "south", "insulin", 40))
    courier.import_from(north if IS_CONTROL else south)

    # The two crews meet at the depot. South sees its conflict, leaves the pallet to north, and closes the conflict.
    south.import_from(north)
    assert [item["id"] for item in south.list_items("/v1/conflicts")] == [move["id"]]
    [resolution] = south.call_api("POST", f"/v1/conflict-groups/{move['id']}/resolve")["items"]
    fleet.synchronize(courier, north, south)
    print("move to south:", hub.get_receipt(move), "\nresolution:", hub.get_receipt(resolution))
    print("corrected conflicts:", [group["cause"]["goods"] for group in hub.correct_groups()])
    for site, expected in [("depot", 0), ("north", 40), ("south", 0)]:
        fleet.check_stock(site, "insulin", expected)


run_fleet_scenario(run_test)
