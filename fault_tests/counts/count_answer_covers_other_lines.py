"""A stock row equals its shelf, or is flagged, if its movements are recorded within 10 minutes (docs/ledger.md).

A clerk counts beans, and finds 2 missing. A waybill of beans and rice arrives 2 minutes later. After 2 more minutes the
clerk counts rice, which includes the delivery, and then receives the waybill. The console asks only about the count of
beans. It applies the true answer, "After the count", to rice too, which then counts twice.
With --before, the counts are swapped, and the true answer "Before the count" drops the delivery of rice.
With --control, the earlier count has no variance.
"""

import re
import sys
import time

from fault_tests.harness.browser import click_button, open_console
from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import MINUTE_SECONDS
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import send_waybill
from fault_tests.harness.waiting import RECONCILE_SECONDS, wait_until

SENT_QUANTITIES = {"beans": 30, "rice": 40}


def run_test(fleet):
    hub, shelves = fleet.hub, dict.fromkeys(SENT_QUANTITIES, 100)
    hub.write_operations([build_stock("receive", site, item, 100) for site in ("depot", "north") for item in shelves])
    _, codes = send_waybill(hub, SENT_QUANTITIES)
    earlier_item, later_item = ("rice", "beans") if "--before" in sys.argv else ("beans", "rice")
    shelves[earlier_item] -= 0 if IS_CONTROL else 2
    hub.write_count("north", earlier_item, shelves[earlier_item])
    fleet.advance_time(2 * MINUTE_SECONDS)
    shelves = {item: quantity + SENT_QUANTITIES[item] for item, quantity in shelves.items()}
    fleet.advance_time(2 * MINUTE_SECONDS)
    hub.write_count("north", later_item, shelves[later_item])
    with open_console(hub) as page:
        click_button(page, "Receive a waybill")
        dialog = page.get_by_role("dialog")
        dialog.locator("[name=code]").fill(codes)
        dialog.get_by_label("Arrived: rice").wait_for()
        click_button(dialog, "Save")
        while wait_until(lambda: not hub.list_items("/v1/shipments") or read_question(dialog), "a question"):
            if not hub.list_items("/v1/shipments"):
                break
            question = read_question(dialog)
            answer = "After the count" if earlier_item in question else "Before the count"
            is_ambiguous = earlier_item in question and later_item in question
            if is_ambiguous or not dialog.get_by_role("button", name=answer, exact=True).count():
                answer = re.compile("ask for a recount")
            print(f"question: {question} answer: {answer}")
            click_button(dialog, answer)
            time.sleep(1)
    fleet.connect(idle_seconds=RECONCILE_SECONDS)
    for item, quantity in shelves.items():
        fleet.check_stock("north", item, quantity, accepts_early_receipt=True)


def read_question(dialog):
    return " ".join(dialog.locator("[role=alert] p").all_inner_texts())


run_clock_scenario(run_test)
