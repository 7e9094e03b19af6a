"""A site's only tablet can dispose of an expired protected lot, as the `lot_expired` refusal tells it to (L13, U7).

In the control, the item is not protected.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS
from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import require_setup
from fault_tests.harness.waiting import poll_until


def check_promise(network):
    hub = network.create_hubs()[0]
    tablet = network.enrol_device(hub, "tablet", network.create_site("depot", 11), 11, "--site", "depot")
    stock = {"site": "depot", "item": "insulin", "lot": "B02"}
    hub.write_operation({"type": "item.set", "item": "insulin", "protected": not IS_CONTROL}, "--wait")
    hub.write_operation({"type": "stock.receive", "quantity": 300, **stock}, "--wait")
    hub.write_operation(
        {"type": "lot.set", "item": "insulin", "lot": "B02", "expires_on": network.format_time(DAY_SECONDS)[:10]},
        "--wait",
    )
    require_setup(
        poll_until(
            lambda: tablet.get_stock_row("depot", "insulin").get("reserved") == (0 if IS_CONTROL else 300),
            30,
            interval=0.3,
            ignore=(),
        ),
        "no share arrived",
    )
    network.advance_time(3 * DAY_SECONDS)
    tablet.run_command("status", "--wait")
    time.sleep(10)
    print(tablet.write_operation({"type": "stock.issue", "quantity": 1, **stock}, check=False))
    error = tablet.write_operation(
        {"type": "stock.adjust", "delta": -300, "reason": "expired", **stock}, check=False
    ).get("error")
    if error and "share lacks" in error["message"]:
        return f"the disposal is refused for lack of a share, which no expired lot gets: {error['message']}"


run_hosts_scenario(check_promise)
