"""A correction counts both concurrent receipts if their different quantities fit the dispatch (docs/ledger.md).

Of 100 units, an offline tablet receives a part of 60. The hub receives the last 40, and acknowledges the apparent loss
of 60. With --control, it does not acknowledge that.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import acknowledge_loss, check_figures, receive_rice, start_shipment


def run_test(fleet):
    hub = fleet.hub
    shipment, _ = start_shipment(hub, 100)
    tablet = fleet.add_device("tablet", stays_connected=False)
    receive_rice(tablet, shipment, 60, 60)
    receive_rice(hub, shipment, 100, 40)
    if not IS_CONTROL:
        acknowledge_loss(hub, 60)
    fleet.connect(tablet, idle_seconds=0)
    hub.correct_groups()
    check_figures(fleet, stock=100)


run_fleet_scenario(run_test)
