"""If an offer is `writer_revoked`, correcting its acceptance before the offer credits nothing.

`--control` writes the same two `conflict.correct` operations in the other order.
"""

from ledger_support import *


def run_test(fleet):
    hub, truck, camp = fleet.hub, fleet.add_device("truck"), fleet.add_device("camp")
    hub.write_operation(build_stock("receive", "depot", "rice", 100))
    fleet.synchronize(truck, camp)
    offer = truck.write_operation(
        build_transfer("handoff.offer", "depot", "camp", "rice", 40, handoff="WB-1")
    )
    camp.import_bundle(truck)
    acceptance = camp.write_operation({"type": "handoff.accept", "handoff": "WB-1"})
    hub.run_command("member", "remove", "truck")
    fleet.synchronize(camp)
    print(
        "conflicts:",
        [(item["operation"]["type"], item["reason"]) for item in hub.list_items("conflicts")],
    )
    for conflict in [offer, acceptance] if IS_CONTROL else [acceptance, offer]:
        hub.write_operation({"type": "conflict.correct", "id": conflict["id"]})
    fleet.check_stock("depot", "rice", 60)
    fleet.check_stock("camp", "rice", 40)
    print("handoffs (expected none):", hub.list_items("handoffs", view="confirmed"))


run_scenario(run_test)
