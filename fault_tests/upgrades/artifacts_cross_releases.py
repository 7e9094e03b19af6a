"""What release 0.3.0 has issued stays valid after the upgrade and the raise: invitations, keys, instances and backup series.

`--control` changes nothing. Exit codes: 0 if all holds, 1 on a violation, 2 for a setup error.
"""

import contextlib
import shutil

from fault_tests.harness.access import start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import RequestError, poll_until


def export_series(fleet, node, label):
    fleet.hub.put_value("note", label)
    fleet.connect(*([] if node is fleet.hub else [node]), idle_seconds=0)
    result = node.run_command("bundle", "export", str(fleet.root / "series"), check=False)
    check_condition(result.returncode == 0, f"{label} continues the series: {result.stderr}")


def run_test(fleet):
    hub, old_device = fleet.hub, fleet.add_device("old", binary=OLD_BINARIES["0.3.0"])
    (fleet.root / "series").mkdir()
    request = {"name": "tablet", "roles": ["writer"], "lifetime_seconds": 3600, "sites": ["north"]}
    token = hub.call_api("POST", "/v1/invitations", request)["token"]
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    hub.write_confirmed(build_stock("reserve", "north", "rice", 10, reservation="r"))
    hub.write_confirmed({"type": "task.create", "task": "t", "site": "north", "title": "T"})
    instances = {
        route: hub.list_items(f"/v1/{route}", instances="true")[0]["instance"]
        for route in ("stock", "reservations", "tasks")
    }
    operations = [build_stock("receive", "south", item, 1) for item in ("used", "unused", "superseded")]
    keys = [hub.call_api("POST", "/v1/idempotency-keys", operation)["key"] for operation in operations]
    receipts = [
        hub.call_api("POST", "/v1/operations", operations[index], {"Idempotency-Key": keys[index]}) for index in (0, 2)
    ]
    for _ in range(8):
        hub.write_operations([{"type": "kv.put", "key": "filler", "value": index} for index in range(10000)])
    export_series(fleet, hub, "the old hub")
    upgrade_node(hub)
    export_series(fleet, hub, "the upgraded hub")
    export_series(fleet, old_device, "the old device")
    hub.run_command("rules", "upgrade")
    export_series(fleet, hub, "the hub after the raise")

    tablet = fleet.create_node("tablet")
    start_join(tablet, token).join()
    check_condition(tablet.join_result.returncode == 0, f"the old token enrols: {tablet.join_result.stderr}")
    rights = hub.list_items("/v1/site-rights")
    check_condition(rights == [{"member": "tablet", "sites": ["north"]}], f"its limit stays: {rights}")
    hub.write_confirmed(build_stock("count", "north", "rice", 90, instance=instances["stock"]))
    check_condition(not hub.get_stock_row("north", "rice").get("needs_recount"), "the old form's count is exact")
    hub.write_confirmed({"type": "stock.release", "reservation": "r", "instance": instances["reservations"]})
    hub.write_confirmed({"type": "task.claim", "task": "t", "instance": instances["tasks"]})
    export_series(fleet, hub, "the last export")
    for is_wiped in (False, True):
        if is_wiped:
            export_series(fleet, hub, "the export before the wipe")
            digest = hub.get_json("/v1/digest")
            hub.stop_process()
            fleet.disconnect(old_device)
            shutil.rmtree(hub.directory / "data")
            hub.start_process()
            print(hub.run_command("bundle", "import", str(fleet.root / "series")).stdout)
            print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False))
            is_restored = poll_until(lambda: hub.get_json("/v1/digest")["confirmed_length"] >= digest["length"], 30)
            check_condition(is_restored, "the series restores the hub")
        bodies = [*operations[:2], operations[2] | {"quantity": 2}]
        for body, key in zip(bodies, [*keys[:2], keys[2] + ";supersede"]):
            with contextlib.suppress(RequestError):
                print(
                    body["item"],
                    hub.call_api("POST", "/v1/operations?wait=confirmed", body, {"Idempotency-Key": key}),
                )
            quantity = hub.get_stock_row("south", body["item"])["quantity"]
            check_condition(quantity == 1, f"the {body['item']} key counts once: {quantity}, after {receipts[0]['id']}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
