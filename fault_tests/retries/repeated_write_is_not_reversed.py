"""Once a wiped node has reloaded its keys, it reverses a movement that was a retry (docs/guarantees.md, Idempotency).

By default the tablet is wiped again before the reload. With --amended, a clerk has amended the first attempt from 10
to 12 before the only wipe. --control leaves out the second wipe or the amendment.
"""

import os
import shutil
import sys

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until


def wipe_behind_relay(fleet, tablet):
    """Makes the views forget the keys of `tablet`, and wipes it while it reaches only a relay without that history.

    Returns the relay. `fleet.connect(relay)` lets the tablet reload its keys.
    """
    for index in range(600):
        tablet.write_operation({"type": "kv.put", "key": "key", "value": index}, key=f"later-{index}")
    fleet.connect(tablet, idle_seconds=0)
    tablet.stop_process()
    for _ in range(7):
        fleet.hub.write_operations(
            [{"type": "kv.put", "key": "k", "value": os.urandom(16).hex()} for _ in range(10000)]
        )
    wait_until(lambda: fleet.hub.get_json("/v1/status")["snapshot_length"], "a snapshot on the hub")
    relay = fleet.add_device("relay")
    fleet.disconnect(relay, tablet)
    wipe_offline(tablet, relay)
    return relay


def wipe_offline(tablet, relay):
    """Deletes `data/` of `tablet`, and waits until it has the view of `relay`."""
    tablet.stop_process()
    shutil.rmtree(tablet.directory / "data")
    tablet.start_process("--peer", f"127.0.0.1:{relay.peer_port}")
    wait_until(lambda: tablet.get_json("/v1/digest") == relay.get_json("/v1/digest"), "the view of the relay")


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    operation, expected_quantity, is_amended = build_stock("receive", "north", "rice", 10), 10, "--amended" in sys.argv
    first_receipt = tablet.write_operation(operation, key="first")
    if is_amended and not IS_CONTROL:
        expected_quantity = 12
        tablet.write_confirmed({"type": "entry.amend", "id": first_receipt["id"], "item": "rice", "quantity": 12})
    relay = wipe_behind_relay(fleet, tablet)
    retry_receipt = tablet.write_operation(operation, key="first")
    wait_until(lambda: relay.get_receipt(retry_receipt), "the retry on the relay")
    if not (is_amended or IS_CONTROL):
        wipe_offline(tablet, relay)
    fleet.connect(relay, tablet)
    is_reversed = poll_until(lambda: hub.get_stock_row("north", "rice")["quantity"] == expected_quantity, 45)
    check_condition(is_reversed, f"row={hub.get_stock_row('north', 'rice')}; expected {expected_quantity}")


run_fleet_scenario(run_test)
