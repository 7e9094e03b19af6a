"""A `guaranteed` issue is rejected after an admin removes or demotes its writer.

It survives a release of its reservation. `--control` makes none of these changes.
"""

import json

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    for name in ("released", "removed", "demoted"):
        device = fleet.add_offline_device(name)
        hub.write_operation(build_stock("reserve", "depot", "insulin", 10, reservation=name, holder=name))
        fleet.synchronize(device)
        issue = device.write_operation(build_stock("issue", "depot", "insulin", 8, reservation=name))
        arguments = {
            "released": [
                "write",
                "--wait",
                json.dumps({"type": "stock.release", "reservation": name}),
            ],
            "removed": ["member", "remove", name],
            "demoted": ["member", "add", device.public_key, "--name", name, "--role=reader"],
        }[name]
        if not IS_CONTROL:
            hub.run_command(*arguments)
        fleet.upload_entries(device, issue)
        receipt = hub.get_receipt(issue)
        check_condition(
            not issue["guaranteed"] or receipt["outcome"] == "applied",
            f"{name}: guaranteed={issue['guaranteed']}, outcome={receipt['outcome']}, reason={receipt['reason']}",
        )


run_fleet_scenario(run_test)
