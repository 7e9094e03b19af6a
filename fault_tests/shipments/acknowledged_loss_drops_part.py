"""A correction counts both concurrent receipts if their different quantities fit the dispatch (docs/ledger.md).

Of 100 units, an offline tablet receives a part of 60. The hub receives the last 40, and acknowledges the apparent loss
of 60. With --control, it does not acknowledge that.
"""

from fault_tests.harness.parts_support import *


def run_test(fleet):
    hub = fleet.hub
    shipment, _ = start_shipment(hub, 100)
    tablet = add_offline_device(fleet, "tablet")
    receive_rice(tablet, shipment, 60, 60)
    receive_rice(hub, shipment, 100, 40)
    if not IS_CONTROL:
        acknowledge_loss(hub, 60)
    fleet.connect(tablet, idle_seconds=0)
    correct_groups(hub)
    check_figures(fleet, stock=100)


run_scenario(run_test)
