"""A site's only tablet can dispose of an expired protected lot, as the `lot_expired` refusal tells it to (L13, U7).

In the control, the item is not protected.
"""

import time

from fault_tests.harness.rollout_support import DAY, IS_CONTROL, require, run_script, wait_until


def check_promise(network):
    hub = network.create_hubs()[0]
    tablet = network.enrol_device(hub, "tablet", network.create_site("depot", 11), 11, "--site", "depot")
    stock = {"site": "depot", "item": "insulin", "lot": "B02"}
    hub.write({"type": "item.set", "item": "insulin", "protected": not IS_CONTROL}, "--wait")
    hub.write({"type": "stock.receive", "quantity": 300, **stock}, "--wait")
    hub.write(
        {"type": "lot.set", "item": "insulin", "lot": "B02", "expires_on": network.format_time(DAY)[:10]}, "--wait"
    )
    require(
        wait_until(lambda: tablet.get_stock_row("depot", "insulin").get("reserved") == (0 if IS_CONTROL else 300)),
        "no share arrived",
    )
    network.advance_time(3 * DAY)
    tablet.run("status", "--wait")
    time.sleep(10)
    print(tablet.write({"type": "stock.issue", "quantity": 1, **stock}, check=False))
    error = tablet.write({"type": "stock.adjust", "delta": -300, "reason": "expired", **stock}, check=False).get(
        "error"
    )
    if error and "share lacks" in error["message"]:
        return f"the disposal is refused for lack of a share, which no expired lot gets: {error['message']}"


run_script(check_promise)
