"""L28: `other_site` of an acceptance must be the site that its goods came from.

Trigger: two shipments have the name WB-17, and a correction has opened the accepted one as WB-17~2.
With `--control` the names differ.
"""

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until


def run_test(root):
    hub = start_hub(root)
    depot, camp = (add_device(root, hub, name) for name in ["depot", "camp"])
    hub.write_operations(
        [{"type": "stock.receive", "site": site, "item": "nets", "quantity": 100} for site in ["depot-a", "depot-b"]]
    )
    wait_for_convergence([hub, depot, camp])
    depot.set_connected(False)
    camp.set_connected(False)
    offer = {"type": "handoff.offer", "item": "nets", "quantity": 10}
    hub.write_operation(
        {**offer, "handoff": "WB-18" if IS_CONTROL else "WB-17", "from": "depot-a", "to": "camp-1"}, wait="confirmed"
    )
    offer_id = depot.write_operation({**offer, "handoff": "WB-17", "from": "depot-b", "to": "camp-2"})["id"]
    depot.run_command("bundle", "export", str(root / "truck.kumo"))
    camp.run_command("bundle", "import", str(root / "truck.kumo"))
    wait_until(lambda: camp.list_items("/v1/handoffs"), "the offer on the camp's device", ignore=CONNECTION_ERRORS)
    camp.write_operation({"type": "handoff.accept", "handoff": "WB-17"})
    depot.set_connected(True)
    wait_for_convergence([hub, depot])
    hub.run_command("conflicts", "correct", offer_id, "--wait")
    camp.set_connected(True)
    wait_for_convergence([hub, depot, camp])
    lines = [
        (line["type"], line["change"], line["other_site"])
        for line in hub.list_items("/v1/stock-card", site="camp-2", item="nets")
    ]
    return (
        []
        if lines == [("handoff.accept", 10, "depot-b")]
        else [f"the card of camp-2 is {lines}; expected 10 from depot-b"]
    )


run_scenario(run_test)
