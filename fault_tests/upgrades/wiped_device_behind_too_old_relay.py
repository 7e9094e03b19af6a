"""An upgraded device works behind a relay of release 0.3.0 after the raise: it fast-forwards, retries, amends and spends its share.

With --returned, the relay was offline and has fast-forwarded. `--control` upgrades the relay.
"""

import os
import shutil
import sys
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.upgrades import upgrade_node
from fault_tests.harness.waiting import PLANNING_SECONDS, RequestError, poll_until


def write_load(hub, count):
    for _ in range(count // 10000):
        hub.write_operations([{"type": "kv.put", "key": "filler", "value": os.urandom(16).hex()} for _ in range(10000)])
        hub.wait_for_confirmation()


def check_request(fleet, description, send_request):
    results, start = [], time.monotonic()

    def record_result():
        try:
            results.append(send_request())
            return True
        except RequestError as error:
            results.append(error)
            time.sleep(1)

    is_met = poll_until(record_result, 60)
    check_condition(is_met, f"{description} after {time.monotonic() - start:.0f} s: {str(results[-1:])[:330]}")


def run_test(fleet):
    hub, relay = fleet.hub, fleet.add_device("relay", ["north"], binary=OLD_BINARIES["0.3.0"])
    for node in (hub, relay) if IS_CONTROL else (hub,):
        upgrade_node(node)
    tablet = fleet.add_device("tablet", ["north"], relay=relay)
    if "--returned" in sys.argv:
        fleet.disconnect(relay)
    hub.run_command("rules", "upgrade")
    hub.write_confirmed(build_protection("insulin"))
    receipt = hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    operation, headers = build_stock("receive", "north", "soap", 1), {"Idempotency-Key": "soap"}
    tablet.call_api("POST", "/v1/operations", operation, headers)
    write_load(hub, 300000)
    relay.proxy.is_open = True
    fleet.connect(tablet, idle_seconds=0)
    tablet.stop_process()
    shutil.rmtree(tablet.directory / "data")
    write_load(hub, 140000)
    tablet.start_process()
    fleet.connect(tablet, idle_seconds=PLANNING_SECONDS)
    hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    # The retry of a first attempt from before the raise is `retry_undecidable`.
    if "--returned" not in sys.argv:
        check_request(fleet, "the retry", lambda: tablet.call_api("POST", "/v1/operations", operation, headers))
    amendment = {"type": "entry.amend", "id": receipt["id"], "item": "rice", "quantity": 90}
    check_request(fleet, "the amendment", lambda: tablet.write_operation(amendment))
    check_request(fleet, "the card", lambda: tablet.list_items("/v1/stock-card", site="north", item="rice"))
    check_request(fleet, "the issue", lambda: tablet.write_operation(build_stock("issue", "north", "insulin", 1)))
    fleet.connect(tablet)
    check_condition(hub.get_stock_row("north", "soap")["quantity"] == 1, "the retry counts once")
    print(tablet.get_json("/v1/status")["problems"], hub.get_reserved_quantities())
    time.sleep(10)
    fleet.disconnect(relay)
    check_request(fleet, "the offline card", lambda: tablet.list_items("/v1/stock-card", site="north", item="rice"))


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"])
