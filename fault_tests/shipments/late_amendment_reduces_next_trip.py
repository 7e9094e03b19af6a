"""Reducing a dispatch removes its typo's loss, also if the receipt is concurrent (docs/ledger.md).

A dispatch of 90 was typed as 100, and an offline tablet amends it. Meanwhile it is received, and a second trip of 50
with the same name leaves. With --control, the second trip has another name.
"""

from fault_tests.harness.parts_support import *


def run_test(fleet):
    hub = fleet.hub
    shipment, dispatch = start_shipment(hub, 100, "truck-7")
    tablet = add_offline_device(fleet, "tablet")
    amend_entry(tablet, dispatch, 90)
    receive_rice(hub, shipment, 100, 90)
    dispatch_stock(hub, "truck-8" if IS_CONTROL else shipment, 50)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=90, transit=50)


run_scenario(run_test)
