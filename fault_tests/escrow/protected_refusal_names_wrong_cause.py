"""A waybill line that omits the lot of a protected item must not be blamed on the member's share (L4, L14).

The tablet's share has all 600 vials of lot A17. In the control, the item is not protected.
"""

from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import require_setup
from fault_tests.harness.waiting import poll_until


def check_promise(network):
    hub = network.create_hubs()[0]
    tablet = network.enrol_device(hub, "tablet", network.create_site("depot", 11), 11, "--site", "depot")
    hub.write_operation({"type": "item.set", "item": "insulin", "protected": not IS_CONTROL}, "--wait")
    hub.write_operation(
        {"type": "stock.receive", "site": "depot", "item": "insulin", "lot": "A17", "quantity": 600}, "--wait"
    )
    expected_reserved = 0 if IS_CONTROL else 600
    require_setup(
        poll_until(
            lambda: tablet.get_stock_row("depot", "insulin").get("reserved") == expected_reserved,
            30,
            interval=0.3,
            ignore=(),
        ),
        "no share arrived",
    )
    (network.directory / "lines.csv").write_text("item,quantity\ninsulin,20\n")
    result = tablet.run_json(
        "waybill", "send", "lines.csv", "--site", "depot", "--to", "camp-1", "--completed", check=False
    )
    print(result)
    error = result.get("error")
    if error and error["code"] == "not_owner" and "A17" not in error["message"]:
        return f"the row without a lot has no stock, but the refusal is: {error['message']}"


run_hosts_scenario(check_promise)
