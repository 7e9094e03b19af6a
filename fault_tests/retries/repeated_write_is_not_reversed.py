"""Once a wiped node has reloaded its keys, it reverses a movement that was a retry (docs/guarantees.md, Idempotency).

By default the tablet is wiped again before the reload. With --amended, a clerk has amended the first attempt from 10
to 12 before the only wipe. --control leaves out the second wipe or the amendment.
"""

from fault_tests.harness.restarts_support import *


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    operation, expected_quantity, is_amended = build_stock("receive", "north", "rice", 10), 10, "--amended" in sys.argv
    first_receipt = send_keyed(tablet, operation, "first")
    if is_amended and not IS_CONTROL:
        expected_quantity = 12
        tablet.write_confirmed({"type": "entry.amend", "id": first_receipt["id"], "item": "rice", "quantity": 12})
    relay = wipe_behind_relay(fleet, tablet)
    retry_receipt = send_keyed(tablet, operation, "first")
    wait_until(lambda: relay.get_receipt(retry_receipt), "the retry on the relay")
    if not (is_amended or IS_CONTROL):
        wipe_offline(tablet, relay)
    fleet.connect(relay, tablet)
    is_reversed = poll_until(lambda: hub.get_stock_row("north", "rice")["quantity"] == expected_quantity, 45)
    fleet.check_condition(is_reversed, f"row={hub.get_stock_row('north', 'rice')}; expected {expected_quantity}")


run_scenario(run_test)
