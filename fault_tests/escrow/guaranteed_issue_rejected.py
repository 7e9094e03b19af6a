"""A `guaranteed` issue is rejected after an admin removes or demotes its writer.

It survives a release of its reservation. `--control` makes none of these changes.
"""

from fault_tests.harness.ledger_support import *


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    for name in ("released", "removed", "demoted"):
        device = fleet.add_device(name)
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
        fleet.check_condition(
            not issue["guaranteed"] or receipt["outcome"] == "applied",
            f"{name}: guaranteed={issue['guaranteed']}, outcome={receipt['outcome']}, reason={receipt['reason']}",
        )


run_scenario(run_test)
