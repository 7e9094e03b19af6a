"""Withdrawing a receipt's loss changes no other loss, even if it was acknowledged (docs/ledger.md).

A loss of 10 is acknowledged, and one of 7 stays open. After 64 further acknowledged losses of the row, the first
receipt is amended, because its 10 units were found. With --control, there are 60 further losses.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import acknowledge_loss, amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    hub, later_count = fleet.hub, 60 if IS_CONTROL else 64
    receipt = receive_rice(hub, start_shipment(hub, 100)[0], 100, 90)
    acknowledge_loss(hub, 10)
    receive_rice(hub, start_shipment(hub, 100)[0], 100, 93)
    for _ in range(later_count):
        receive_rice(hub, start_shipment(hub, 5)[0], 5, 4)
        acknowledge_loss(hub, 1)
    amend_entry(hub, receipt, 100)
    check_figures(fleet, stock=193 + 4 * later_count, losses=7)


run_fleet_scenario(run_test)
