"""A camp whose view lags enforces a recall, and learns the result of its own claim, before its download ends.

The download is of large values. With --rows it is that of a fast-forward, and with --returning the camp was offline while the
recall was confirmed. With --tcp the uplink carries no UDP. With --control the camp lacks nothing. The script prints both times.
"""

import base64
import os
import random
import sys
import time

from fault_tests.harness.events import EventStream
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.packet_network import Direction, run_packet_scenario, start_packet_device, start_packet_hubs
from fault_tests.harness.scenario import check_condition, log_step
from fault_tests.harness.waiting import poll_until, wait_until

# The download takes over 5 minutes at this rate, so no result depends on the machine's speed.
KBIT = int(os.environ.get("UPLINK_KBIT", "256"))
DELAY_SECONDS = float(os.environ.get("UPLINK_DELAY_SECONDS", "0.05"))
VALUE_COUNT, VALUE_BYTES = 240, 45 << 10
TIMEOUT_SECONDS = 60
RECALLED_ISSUE = build_stock("issue", "north", "insulin", 1, lot="A")


def write_backlog(hub):
    generator = random.Random(1)
    values = [base64.b64encode(generator.randbytes(VALUE_BYTES)).decode() for _ in range(VALUE_COUNT)]
    photos = [{"type": "kv.put", "key": f"photo/{index}", "value": value} for index, value in enumerate(values)]
    for _ in range(4 if "--rows" in sys.argv else 1):
        for start in range(0, VALUE_COUNT, 20):
            hub.write_operations(photos[start : start + 20], wait="confirmed")
    if "--rows" in sys.argv:
        for _ in range(7):
            hub.write_operations([{"type": "kv.put", "key": "counter", "value": 1}] * 10_000, wait="confirmed")
        wait_until(lambda: hub.get_status()["snapshot_length"] > 0, "a snapshot")


def has_recall(device):
    return bool(device.get_status().get("reported_holds") or device.list_items("/v1/holds"))


def list_bulletin_events(stream):
    return {data["type"] for _, data in stream.events} & {"bulletin", "decisions"}


def check_lagging_camp(network):
    (hub,) = start_packet_hubs(network)
    devices = [start_packet_device(network, hub, "tablet-0", "north")]
    hub.confirm_operations(*(build_stock("receive", "north", "insulin", 1, lot=lot) for lot in "AB"))
    wait_until(lambda: devices[0].sum_stock("confirmed") == hub.sum_stock(), "the stock on the device")
    device = devices[0]

    def shape_uplink():
        options = {"delay": DELAY_SECONDS, "kbit": KBIT, "max_udp_bytes": 0 if "--tcp" in sys.argv else 65535}
        network.set_links(devices, [hub], Direction(**options), Direction(**options))

    device.stop_process()
    if "--returning" in sys.argv or "--rows" in sys.argv:
        network.block_links(devices, [hub])
        device.start_process().wait_until_ready(needs_quorum=False)
    else:
        shape_uplink()
        device.start_process().wait_until_ready()
    streams = [EventStream(device, query=query) for query in ["", "?bulletins=true"]]
    if not IS_CONTROL:
        write_backlog(hub)
    if "--rows" in sys.argv and "--returning" not in sys.argv:
        shape_uplink()
        wait_until(lambda: device.get_status()["merges"] or IS_CONTROL, "the download")
    time.sleep(float(os.environ.get("DOWNLOAD_SECONDS", "0")))
    hub.write_confirmed(build_stock("issue", "north", "insulin", 1, lot="B"))
    hub.write_confirmed({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "A"})
    if "--returning" in sys.argv:
        missing_sites = hub.get_json("/v1/holds/recall/delivery")["missing_sites"]
        check_condition(
            [site["missing_members"] for site in missing_sites] == [[device.name]],
            "only the offline device lacks the recall",
        )
        shape_uplink()
        wait_until(lambda: device.get_status()["peers"], "the uplink", interval=0.01)
    start_time = time.monotonic()

    check_condition(poll_until(lambda: has_recall(device), TIMEOUT_SECONDS), "the recall arrives")
    status, body = device.send_operation(RECALLED_ISSUE)
    check_condition(status == 409 and body["error"]["code"] == "lot_held", f"the recalled lot is refused: {status}")
    log_step(f"the recall is enforced after {time.monotonic() - start_time:.1f} s")

    start_time = time.monotonic()
    claim = build_stock("issue", "north", "insulin", 1, lot="B")
    receipt = device.write_operation(claim, precheck="false", wait="decided", timeout_ms=1000 * TIMEOUT_SECONDS)
    log_step(f"the claim is decided after {time.monotonic() - start_time:.1f} s")
    expected = hub.wait_until_confirmed(receipt["id"])
    check_condition(receipt["decision"] == expected["decision"], f"the decision {receipt['decision']} is the hub's")
    check_condition(expected["reason"] == "insufficient_stock", "the other claim has won")
    wait_until(lambda: not hub.get_json("/v1/holds/recall/delivery")["missing_sites"], "the report of the recall")
    if not IS_CONTROL:
        status = device.get_status()
        check_condition((receipt["status"], receipt["outcome"]) == ("tentative", "applied"), "the view still lags")
        check_condition(status["lag_entry_count"] > 0 and "recall" in status["notices"][0], "the status says so")
        line = device.run_command("receipt", receipt["id"], "--wait", "decided", check=False).stdout
        check_condition("insufficient_stock" in line, f"the command prints the decision: {line}")
        wait_until(lambda: list_bulletin_events(streams[1]) == {"bulletin", "decisions"}, "the requested events")
        check_condition(not list_bulletin_events(streams[0]), "a stream without `bulletins=true` has neither event")


run_packet_scenario(check_lagging_camp)
