"""K16: a `guaranteed` issue is rejected after an admin releases the reservation, removes the writer, or demotes it.

After a release, the issue must be applied. After a removal or a demotion, docs/guarantees.md ("Reservations") allows the
reason `writer_revoked`, if the issue becomes a conflict and flags its row. Each case has its own lot, so that one flag
cannot satisfy two checks. `--control` makes none of the three changes.
"""

import json

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.stock import get_confirmed_stock


def run_test(fleet):
    hub = fleet.hub
    for name in ("released", "removed", "demoted"):
        hub.write_operation(build_stock("receive", "depot", "insulin", 100, lot=name))
        device = fleet.add_offline_device(name)
        hub.write_operation(build_stock("reserve", "depot", "insulin", 10, lot=name, reservation=name, holder=name))
        fleet.synchronize(device)
        issue = device.write_operation(build_stock("issue", "depot", "insulin", 8, lot=name, reservation=name))
        if not issue["guaranteed"]:
            raise RuntimeError(f"the issue of {name} has guaranteed=False; expected True")
        arguments = {
            "released": ["write", "--wait", json.dumps({"type": "stock.release", "reservation": name})],
            "removed": ["member", "remove", name],
            "demoted": ["member", "add", device.public_key, "--name", name, "--role=reader"],
        }[name]
        if not IS_CONTROL:
            hub.run_command(*arguments)
        fleet.upload_entries(device, issue)
        receipt = hub.get_receipt(issue)
        _, needs_recount = get_confirmed_stock(hub, "depot", "insulin", lot=name)
        is_conflict = issue["id"] in fleet.list_conflict_ids()
        is_revoked = name != "released" and not IS_CONTROL and receipt["reason"] == "writer_revoked"
        check_condition(
            receipt["outcome"] == "applied" or (is_revoked and is_conflict and needs_recount),
            f"{name}: outcome={receipt['outcome']}, reason={receipt['reason']}, "
            f"is_conflict={is_conflict}, needs_recount={needs_recount}",
        )


run_fleet_scenario(run_test)
