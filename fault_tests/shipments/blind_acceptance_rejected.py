"""L26: an operation that was saved with precheck=false while no instance was visible acts on whichever has the name.

A device once had an offer `WB-1` that a merge rejected, and that conflict is resolved. Later the depot offers a new `WB-1`,
and the offline device accepts it with precheck=false. The acceptance must be applied.
With --control, the earlier rejected offer has another name.
"""

from fault_tests.harness.cluster import Cluster, list_items_or_error
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def accept_without_seeing_offer(root):
    with Cluster(root, 3, 1, 1) as cluster:
        hub, device, goods = cluster.hubs[0], cluster.devices[0], {"item": "nets", "quantity": 10}
        wait_for_receipt = lambda receipt: device.get_body(f"/v1/operations/{receipt['id']}?wait=confirmed")
        wait_for_receipt(hub.write_operation({"type": "stock.receive", "site": "camp", **goods}))
        cluster.run_command("partition", [device])
        old_offer = device.write_operation(
            {
                "type": "handoff.offer",
                "handoff": "WB-0" if IS_CONTROL else "WB-1",
                "from": "camp",
                "to": "clinic",
                **goods,
            }
        )
        hub.write_operation({"type": "stock.issue", "site": "camp", **goods}, wait="confirmed")
        cluster.run_command("heal")
        if wait_for_receipt(old_offer)["reason"] != "insufficient_stock":
            raise RuntimeError("the first offer was not rejected as insufficient_stock")
        wait_for_receipt(hub.write_operation({"type": "conflict.resolve", "id": old_offer["id"]}, precheck="false"))

        cluster.run_command("partition", [device])
        hub.write_operations(
            [
                {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 40},
                {
                    "type": "handoff.offer",
                    "handoff": "WB-1",
                    "from": "depot",
                    "to": "camp",
                    "item": "rice",
                    "quantity": 40,
                },
            ],
            wait="confirmed",
        )
        acceptance = device.write_operation({"type": "handoff.accept", "handoff": "WB-1"}, precheck="false")
        cluster.run_command("heal")
        receipt = wait_for_receipt(acceptance)
        print("acceptance:", receipt)
        for route in ("stock", "handoffs", "conflicts"):
            print(f"{route}:", list_items_or_error(device, "/v1/" + route))
        return receipt["outcome"] != "applied"


run_scenario(accept_without_seeing_offer)
