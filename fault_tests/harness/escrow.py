"""Protected stock: grants shares, spends them, and checks that none is spent twice."""

from fault_tests.harness.deployment import wait_for_automatic_writes
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import CONNECTION_ERRORS, PLANNING_SECONDS, wait_until


def grant_share(hub, device):
    """Protects an item at the site `north`, and returns an issue of the whole share that `device` gets."""
    hub.confirm_operations(
        {"type": "item.set", "item": "insulin", "protected": True},
        {"type": "stock.receive", "site": "north", "item": "insulin", "quantity": 100},
    )
    shares = wait_until(
        lambda: [
            row
            for row in device.list_items("/v1/reservations?view=confirmed", limit=10000)
            if row["holder"] == device.name
        ],
        "a confirmed share",
        ignore=CONNECTION_ERRORS,
    )
    # The nodes' acknowledgements may follow the share, and a later backup must have them.
    wait_for_automatic_writes(hub, device)
    return {"type": "stock.issue", "site": "north", "item": "insulin", "quantity": shares[0]["quantity"]}


def issue_guaranteed(device, issue):
    code, body = device.send_operations([issue])
    if code != 200 or not body["items"][0]["guaranteed"]:
        raise RuntimeError(f"the first issue returned {code}: {body}")
    return body["items"][0]


def check_issue_after_restore(device, issue, first_receipt):
    """Starts the restored, offline `device`. Returns a violation if it guarantees the same share again."""
    device.start_process().wait_until_ready(needs_quorum=False)
    code, body = device.send_operations([issue])
    print(device.describe_status(), code, body)
    if code == 200 and body["items"][0]["guaranteed"]:
        return [f"the share of {issue['quantity']} units was issued as {first_receipt} and again as {body['items'][0]}"]
    return []


def check_second_issue(device, issue, first_receipt):
    """Returns a violation if `device` accepts `issue`, whose units it has already issued as `first_receipt`."""
    rows = device.list_items("/v1/stock?view=latest", limit=10000)
    code, body = device.send_operations([issue])
    print(device.describe_status(), rows, code, body, sep="\n")
    if code not in (200, 409):
        raise RuntimeError(f"the second issue returned {code}, expected 200 or 409")
    if code == 409:
        return []
    return [f"{issue['quantity']} protected units were issued as {first_receipt}, and again as {body['items'][0]}"]


def protect_existing_stock(fleet, offline_device, online_device):
    """Protects 100 units of insulin at `north` after `offline_device` has received them and disconnected."""
    fleet.hub.write_confirmed(build_stock("receive", "north", "insulin", 100))
    fleet.connect(offline_device, online_device, idle_seconds=0)
    fleet.disconnect(offline_device)
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.connect(online_device)


def check_issued_total(fleet, issued_quantity, devices):
    """Lets each of `devices` issue its maximum, and checks that the total with `issued_quantity` is at most 100."""
    print(fleet.hub.get_stock_row("north", "insulin"))
    for device in devices:
        quantity, receipt = device.issue_maximum("north", "insulin", 100)
        print(f"{device.name} issued {quantity}: {receipt}")
        issued_quantity += quantity
    check_condition(issued_quantity <= 100, f"the devices issued {issued_quantity} of 100 units")


def start_site_tablets(fleet):
    """Returns two connected tablets that are limited to `north` and on its LAN, after they have the protection of insulin."""
    tablets = [
        fleet.add_device(f"tablet-{index}", ["north"], serve_arguments=["--site", "north"]) for index in range(2)
    ]
    fleet.hub.write_confirmed(build_protection("insulin"))
    fleet.connect(*tablets, idle_seconds=PLANNING_SECONDS)
    return tablets
