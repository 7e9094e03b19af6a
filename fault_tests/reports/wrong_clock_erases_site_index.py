"""H18, G1: a device keeps 90 days of its site's cards and reports, and one wrong clock expires nothing.

A device that has fast-forwarded has a complete site index. Its clock is a year ahead while the next run is added, and it
writes once. Its clock is then corrected, and it stays connected for another run. Offline, it is asked for today's
card and report. With --control, its clock is always correct.
"""

import datetime
import time

from fault_tests.harness.aging import put_rows, write_until_snapshot
from fault_tests.harness.deployment import disconnect_device, start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import wait_until

YEAR_SECONDS = 365 * 86400
RECEIPT = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 5}


def format_time(offset_days):
    return (datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=offset_days)).strftime("%Y-%m-%dT%H:%M:%SZ")


def add_index_run(hub, device):
    """Confirms more than the 8,192 entries of a run. One of the last is from `device`."""
    get_end = lambda: max(
        int(path.stem.split("-")[1]) for path in device.data_directory.glob("site-index/*/posting-index/*.v1")
    )
    remaining_count = get_end() + 8192 - hub.get_status()["confirmed_length"]
    put_rows(hub, "filler", remaining_count - 100)
    device.confirm_operations({"type": "kv.put", "key": "note", "value": 1})
    length = put_rows(hub, "filler", 200)["position"] + 1
    wait_until(lambda: get_end() >= length - 200, "the next run of the site index")
    time.sleep(3)


def read_offline(device):
    """Returns the line types of the card and the received quantity of the report, or their errors."""
    disconnect_device(device)
    card = device.send_request("GET", "/v1/stock-card?site=north&item=rice")[1]
    report = device.send_request("GET", f"/v1/reports/period?site=north&from={format_time(-1)}&to={format_time(1)}")[1]
    device.set_connected(True)
    device.wait_until_ready()
    return (
        card.get("error") or [line["type"] for line in card["items"]],
        report.get("error") or report["items"][0]["received"],
    )


def check_index(root):
    (hub,) = start_proxied_hubs(root)
    hub.confirm_operations(RECEIPT, RECEIPT, RECEIPT)
    write_until_snapshot(hub, interval_count=1, row_count=100, value_bytes=100)
    device = start_proxied_device(root, "tablet", [hub], site="north")
    wait_until(lambda: list(device.data_directory.glob("site-index/*/posting-index/*.v1")), "the site index")
    expected = (["stock.receive"] * 3, 15)
    if (answers := read_offline(device)) != expected or "fast-forwarded" not in device.log_path.read_text():
        raise RuntimeError(f"the device has not fast-forwarded, or its first answers are {answers}")
    device.send_request("PUT", "/v1/clock", {"offset_seconds": 0 if IS_CONTROL else YEAR_SECONDS})
    add_index_run(hub, device)
    device.stop_process().start_process().wait_until_ready()
    add_index_run(hub, device)
    time.sleep(10)
    answers = read_offline(device)
    return (
        [] if answers == expected else [f"with a correct clock, the offline answers are {answers}; expected {expected}"]
    )


run_scenario(check_index)
