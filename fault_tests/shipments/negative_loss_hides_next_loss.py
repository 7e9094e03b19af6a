"""L8: a loss that is acknowledged and then amended away leaves a hidden negative balance, which cancels a later loss.

`--control` leaves out the `loss.acknowledge`.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "insulin", 500))
    first, second = hub.create_shipment_code(), hub.create_shipment_code()
    hub.write_operation(build_dispatch(first, "depot", "camp", {"insulin": 100}))
    receipt = hub.write_operation(build_receipt(first, "depot", "camp", "insulin", 100, 10))
    if not IS_CONTROL:
        hub.write_operation({"type": "loss.acknowledge", "site": "camp", "item": "insulin", "quantity": 90})
    # All 100 had arrived, so the 10 was mistyped.
    if hub.run_command("amend", receipt["id"], "--quantity", "100", check=False).returncode:
        return print("the amendment is refused")
    print("losses after the amendment:", hub.list_items("/v1/losses"))

    hub.write_operation(build_dispatch(second, "depot", "camp", {"insulin": 100}))
    hub.write_operation(build_receipt(second, "depot", "camp", "insulin", 100, 40))
    losses = [row["quantity"] for row in hub.list_items("/v1/losses", site="camp", item="insulin")]
    check_condition(losses == [60], f"losses after 60 of the second shipment are missing: {losses}, expected [60]")


run_fleet_scenario(run_test)
