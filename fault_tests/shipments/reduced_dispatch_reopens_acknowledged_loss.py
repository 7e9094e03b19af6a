"""An acknowledgment subtracts from the losses that its writer saw, also after a correction (docs/ledger.md).

A dispatch of 90 was typed as 100, and is amended. An offline tablet receives 85, and acknowledges its whole loss of 15.
Any conflict is corrected. With --control, the tablet merges before the amendment.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import acknowledge_loss, amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    hub = fleet.hub
    shipment, dispatch = start_shipment(hub, 100)
    tablet = fleet.add_device("tablet", stays_connected=False)
    receive_rice(tablet, shipment, 100, 85)
    acknowledge_loss(tablet, 15)
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    amend_entry(hub, dispatch, 90)
    hub.wait_for_confirmation()
    fleet.connect(tablet, idle_seconds=0)
    hub.correct_groups()
    check_figures(fleet, stock=85)


run_fleet_scenario(run_test)
