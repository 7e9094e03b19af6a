"""A member that is limited to `north` must not end a shipment from `depot` to `south`, and book it as a loss of `south`.

--control sends the same receipt with `site` equal to `south`.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    north, south = fleet.add_device("north", ["north"]), fleet.add_device("south", ["south"])
    hub.write_confirmed(build_stock("receive", "depot", "insulin", 40))
    route = {"shipment": hub.call_api("POST", "/v1/shipment-codes")["shipment"], "from": "depot", "to": "south"}
    hub.write_confirmed({"type": "shipment.dispatch", **route, "lines": [{"item": "insulin", "quantity": 40}]})
    fleet.connect(north, south, idle_seconds=0)

    def build_receipt(site, quantity):
        return {
            "type": "shipment.receive",
            **route,
            "site": site,
            "lines": [{"item": "insulin", "expected": 40, "quantity": quantity}],
        }

    north.try_operation(build_receipt("south" if IS_CONTROL else "north", 0))
    fleet.connect(north, south, idle_seconds=0)
    losses = hub.list_items("/v1/losses", view="confirmed")
    receipt = south.try_operation(build_receipt("south", 40))
    check_condition(not losses and receipt, f"confirmed losses: {losses}; receipt of the real delivery: {receipt}")


run_fleet_scenario(run_test)
