"""A receipt with excess goods follows a reduced part (docs/ledger.md).

A dispatch of 100 is typed as 110 and amended. A part of 60 is typed as 70, the last 40 arrive, and the part is amended.
With --control, the dispatch has no typo.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    hub = fleet.hub
    shipment, dispatch = start_shipment(hub, 100 if IS_CONTROL else 110)
    if not IS_CONTROL:
        amend_entry(hub, dispatch, 100)
    part = receive_rice(hub, shipment, 70, 70)
    receive_rice(hub, shipment, 30, 40)
    amend_entry(hub, part, 60)
    check_figures(fleet, stock=100)


run_fleet_scenario(run_test)
