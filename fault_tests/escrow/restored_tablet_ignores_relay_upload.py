"""A tablet that has detected its restore must not spend a protected share again while its relay uploads the first issue.

The camp's uplink returns at 512 kbit/s, and the issue follows a backlog of 4 MB. --trigger=wipe deletes the tablet's data
instead of restoring it. --control lets the upload end before the tablet starts.
"""

import secrets
import shutil
import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_batch, build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until

SHELF_QUANTITY = 10
UPLINK_BYTES_PER_SECOND = 64_000


def run_test(fleet):
    hub, issue = fleet.hub, build_stock("issue", "north", "insulin", SHELF_QUANTITY)
    relay = fleet.add_device("relay", ["store"])
    tablet = fleet.add_device("tablet", ["north"], relay=relay)
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "north", "insulin", SHELF_QUANTITY))
    fleet.connect(relay, tablet)
    tablet.stop_process()
    shutil.copytree(tablet.directory, fleet.root / "backup")
    tablet.start_process()

    fleet.disconnect(relay)
    for batch_index in range(20):
        backlog_end = relay.write_operation(
            build_batch(
                *(
                    {"type": "kv.put", "key": f"{batch_index}-{index}", "value": secrets.token_hex(10_000)}
                    for index in range(20)
                )
            )
        )
    wait_until(lambda: tablet.get_receipt(backlog_end), "the backlog on the tablet")
    first_issue = tablet.write_operation(issue)
    wait_until(lambda: relay.get_receipt(first_issue), "the first issue on the relay")

    tablet.stop_process()
    if get_option("trigger", "restore") == "wipe":
        shutil.rmtree(tablet.directory / "data")
    else:
        shutil.rmtree(tablet.directory)
        shutil.copytree(fleet.root / "backup", tablet.directory)
    relay.proxy.bytes_per_second, relay.proxy.is_open = None if IS_CONTROL else UPLINK_BYTES_PER_SECOND, True
    wait_until(lambda: relay.get_json("/v1/status")["quorum"], "a quorum on the relay")
    if IS_CONTROL:
        fleet.connect(relay, idle_seconds=0)
    tablet.start_process()
    start = time.monotonic()
    receipt = poll_until(lambda: tablet.write_operation(issue), 25)
    print(f"after {time.monotonic() - start:.0f} s, the relay has the first issue: {relay.get_receipt(first_issue)}")
    relay.proxy.bytes_per_second = None
    fleet.connect(relay, tablet, idle_seconds=0)
    print(f"merged row: {hub.get_stock_row('north', 'insulin')}")
    check_condition(not receipt, f"second issue of the same {SHELF_QUANTITY} units: {receipt}")


run_fleet_scenario(run_test)
