"""L14: /v1/early-receipts lists only one acceptance per waybill name. `--control` uses three different names."""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    north, south = fleet.add_offline_device("north"), fleet.add_offline_device("south")
    names = ["WB-17", "WB-18", "WB-19"] if IS_CONTROL else ["WB-17"] * 3
    north.write_operation(build_transfer("handoff.accept", "depot", "north", "nets", 200, handoff=names[0]))
    north.write_operation(build_transfer("handoff.accept", "depot", "north", "rice", 50, handoff=names[1]))
    south.write_operation(build_transfer("handoff.accept", "port", "south", "insulin", 30, handoff=names[2]))
    fleet.synchronize(north, south)
    print(
        "stock:",
        [(row["site"], row["item"], row["quantity"]) for row in fleet.hub.list_items("/v1/stock", view="confirmed")],
    )
    rows = fleet.hub.list_items("/v1/early-receipts", view="confirmed")
    check_condition(len(rows) == 3, f"{len(rows)} of 3 early receipts are listed: {rows}")


run_fleet_scenario(run_test)
