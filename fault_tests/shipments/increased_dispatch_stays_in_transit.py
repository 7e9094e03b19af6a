"""Amending a dispatch also amends a receipt that merges only later (docs/console.md).

A dispatch of 100 was typed as 10, and is amended. An offline tablet has received the 100. With --control, that
receipt merges before the amendment.
"""

from fault_tests.harness.parts_support import *


def run_test(fleet):
    shipment, dispatch = start_shipment(fleet.hub, 10)
    tablet = add_offline_device(fleet, "tablet")
    receive_rice(tablet, shipment, 10, 100)
    if IS_CONTROL:
        fleet.connect(tablet, idle_seconds=0)
    amend_entry(fleet.hub, dispatch, 100)
    fleet.connect(tablet, idle_seconds=0)
    check_figures(fleet, stock=100)


run_scenario(run_test)
