"""L13, L14: a waybill is offered, cancelled and offered again, and the camp's acceptance by content is ordered
before the second offer. The source is debited for both offers, with no conflict and no `needs_recount`.

`--control` connects the depot before the camp, with the same operations.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub, depot, camp = fleet.hub, fleet.add_offline_device("depot"), fleet.add_offline_device("camp")
    # Each case is (item, quantity of the cancelled offer, whether the cancellation is confirmed before the trip).
    cases = [("rice", 40, True), ("nets", 400, True), ("soap", 400, False)]
    for item, _, _ in cases:
        hub.write_operation(build_stock("receive", "depot", item, 500))
    fleet.synchronize(depot, camp)
    for is_confirmed_phase in (True, False):
        for item, quantity, is_confirmed in cases:
            if is_confirmed == is_confirmed_phase:
                depot.write_operation(
                    build_transfer("handoff.offer", "depot", "camp", item, quantity, handoff=f"WB-{item}")
                )
                depot.write_operation({"type": "handoff.cancel", "handoff": f"WB-{item}"})
        if is_confirmed_phase:
            fleet.synchronize(depot)

    # One truck carries 40 of each item, and all of it arrives.
    for item, _, _ in cases:
        depot.write_operation(build_transfer("handoff.offer", "depot", "camp", item, 40, handoff=f"WB-{item}"))
        camp.write_operation(build_transfer("handoff.accept", "depot", "camp", item, 40, handoff=f"WB-{item}"))
    fleet.synchronize(*([depot, camp] if IS_CONTROL else [camp, depot]))
    print(
        "corrected conflicts:",
        [
            (group["cause"]["operation"]["type"], group["cause"]["operation"]["handoff"], group["changes"])
            for group in hub.correct_groups()
        ],
    )
    for item, _, _ in cases:
        fleet.check_stock("depot", item, 460)
        fleet.check_stock("camp", item, 40)
    for route in ("handoffs", "losses", "early-receipts"):
        print(f"{route} (expected none):", hub.list_items(f"/v1/{route}", view="confirmed"))


run_fleet_scenario(run_test)
