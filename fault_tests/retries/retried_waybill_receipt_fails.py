"""A retry with the same --idempotency-key prints the receipt of the first attempt (docs/api.md).

`kumo waybill receive CODE` runs twice with one key. With --control, it receives a part, so the shipment stays open.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import start_shipment


def run_test(fleet):
    shipment, _ = start_shipment(fleet.hub, 100)
    options = ["--arrived", "rice=60", "--partial"] if IS_CONTROL else []
    arguments = ["waybill", "receive", shipment, *options, "--idempotency-key", "receipt-1"]
    entry_id = fleet.hub.run_command(*arguments).stdout.split()[0]
    retry = fleet.hub.run_command(*arguments, check=False)
    check_condition(entry_id in retry.stdout, f"expected {entry_id}, got {retry.stdout!r} and {retry.stderr!r}")


run_fleet_scenario(run_test)
