"""Amending or reversing a receipt withdraws its loss, also if that precedes rules 6 (docs/ledger.md).

Release 0.3.0 (KUMO_BINARY_2DEE6307) receives 90 of 100. After the raise, the receipt is amended to 85, and then to 100,
or with --reverse it is reversed. With --control, the amendment to 85 is left out.
"""

import sys

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES
from fault_tests.harness.shipments import amend_entry, check_figures, receive_rice, start_shipment
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub = fleet.hub
    receipt = receive_rice(hub, start_shipment(hub, 100)[0], 100, 90)
    hub.wait_for_confirmation()
    hub.stop_process()
    hub.binary = BINARY
    hub.start_process()
    wait_until(lambda: hub.get_json("/v1/status")["quorum"], "a quorum on the upgraded hub")
    hub.run_command("rules", "upgrade")
    if not IS_CONTROL:
        amend_entry(hub, receipt, 85)
    if "--reverse" in sys.argv:
        hub.write_confirmed({"type": "entry.reverse", "id": receipt["id"]})
        check_figures(fleet, stock=0, transit=100)
    else:
        amend_entry(hub, receipt, 100)
        check_figures(fleet, stock=100)


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
