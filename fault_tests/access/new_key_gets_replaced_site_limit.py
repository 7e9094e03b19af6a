"""ledger.md, Policies: each `member.set_sites` replaces the previous one.

A tablet's name is limited to north before its enrolment, and the tablet is later moved to south. It is removed, and a new
key takes its name. That key must not be limited to north. With --control, the first limit follows the enrolment.
"""

import shutil

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    tablet = fleet.add_device("tablet", None if IS_CONTROL else ["north"])
    for site in ["north", "south"] if IS_CONTROL else ["south"]:
        hub.write_confirmed({"type": "member.set_sites", "member": tablet.name, "sites": [site]})
    hub.run_command("member", "remove", tablet.name)
    tablet.stop_process()
    for suffix in ("", "-run", "-state"):
        shutil.rmtree(fleet.root / f"{tablet.name}{suffix}", ignore_errors=True)
    tablet = fleet.add_device("tablet")
    sites = [site for site in ("north", "south") if tablet.try_operation(build_stock("receive", site, "rice", 1))]
    check_condition("south" in sites, f"the new key may use {sites}")


run_fleet_scenario(run_test)
