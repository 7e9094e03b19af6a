"""Checks random trips, typos and amendments against the true stock, transit and losses.

Each history has its own item and shipment name. A tablet is offline during one window of it. Options: --seed=N,
--count=N, --output=FILE for the results as JSON, which allows a comparison of two builds. --control omits the typos.
"""

import json
import random
from pathlib import Path

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.shipments import amend_entry
from fault_tests.harness.waiting import RequestError


def generate_history(generator):
    """Returns the events in order, and the true figures."""
    events, truth = [], {"stock": 0, "handoffs": 0, "losses": 0, "early-receipts": 0}
    trip_count = generator.choice([1, 1, 2, 2, 3, 3])
    typo_probability = 0 if IS_CONTROL else 0.8 / trip_count
    is_handoff = generator.random() < 0.4

    def add_event(kind, quantity):
        typed = quantity + generator.choice([-7, -3, 4, 10]) if generator.random() < typo_probability else quantity
        events.append({"kind": kind, "id": len(events), "true": quantity, "typed": typed, "is_handoff": is_handoff})

    for trip_index in range(trip_count):
        remainder = generator.randrange(60, 120)
        add_event("dispatch", remainder)
        if not is_handoff and generator.random() < 0.25:
            quantity = generator.randrange(15, 30)
            add_event("part", quantity)
            truth["stock"], remainder = truth["stock"] + quantity, remainder - quantity
        if trip_index == trip_count - 1 and generator.random() < 0.35:
            truth["handoffs"] = remainder
            break
        loss = generator.choice([0, 0, 2, 5, 10])
        add_event("receive", remainder - loss)
        truth["stock"], truth["losses"] = truth["stock"] + remainder - loss, truth["losses"] + loss
    for event in [event for event in events if event["typed"] != event["true"]]:
        index = generator.randint(events.index(event) + 1, len(events))
        events.insert(index, {"kind": "amend", "id": event["id"], "true": event["true"]})
    start = generator.randint(0, len(events))
    end = generator.randint(start, len(events))
    known_ids = {event["id"] for event in events[:start]}
    has_offline_movements = generator.random() < 0.5
    for index, event in enumerate(events):
        event["phase"] = (index >= start) + (index >= end)
        is_known_amendment = event["kind"] == "amend" and event["id"] in known_ids
        if event["phase"] == 1 and (is_known_amendment or event["kind"] != "amend"):
            # One node writes the window's movements, so each of them has seen the previous one.
            event["offline"] = generator.random() < 0.5 if is_known_amendment else has_offline_movements
        elif event["phase"] == 1:
            event["offline"] = has_offline_movements
    return {"events": events, "truth": truth, "has_code": trip_count == 1 and generator.random() < 0.5, "receipts": {}}


def write_event(node, history, event):
    item, route = history["item"], {"shipment": history["name"], "from": "depot", "to": "north"}
    if event["kind"] == "amend":
        return amend_entry(node, history["receipts"][event["id"]], event["true"])
    line = {"item": item, "quantity": event["typed"]}
    if event["is_handoff"]:
        verb = "offer" if event["kind"] == "dispatch" else "accept"
        operation = {"type": f"handoff.{verb}", "handoff": history["name"], "from": "depot", "to": "north", **line}
    elif event["kind"] == "dispatch":
        operation = {"type": "shipment.dispatch", **route, "lines": [line]}
    else:
        remainder = sum(row["quantity"] for row in node.list_items("/v1/handoffs") if row["item"] == item)
        line["expected"] = event["typed"] if event["kind"] == "part" else remainder
        operation = {"type": "shipment.receive", **route, "site": "north", "lines": [line]}
    history["receipts"][event["id"]] = node.write_operation(operation)


def run_test(fleet):
    hub, generator = fleet.hub, random.Random(int(get_option("seed", 1)))
    histories = [generate_history(generator) for _ in range(int(get_option("count", 300)))]
    for index, history in enumerate(histories):
        history["item"] = f"item-{index}"
        history["name"] = (
            hub.call_api("POST", "/v1/shipment-codes")["shipment"] if history["has_code"] else f"truck-{index}"
        )
    hub.write_operations([build_stock("receive", "depot", history["item"], 1000) for history in histories])
    tablet = fleet.add_device("tablet")
    for phase in range(3):
        for history in histories:
            for event in history["events"]:
                if event["phase"] == phase and "error" not in history:
                    try:
                        write_event(tablet if event.get("offline") else hub, history, event)
                    except RequestError as error:
                        history["error"] = f"{event}: {error}"
        fleet.connect(tablet, idle_seconds=0)
        fleet.disconnect(tablet)
    rows = {route: hub.list_items(f"/v1/{route}") for route in ("handoffs", "losses", "early-receipts")}
    conflicts, results = json.dumps(hub.list_items("/v1/conflicts")), []
    for history in histories:
        item = history["item"]
        stock_row = hub.get_stock_row("north", item)
        actual = {"stock": stock_row["quantity"]} | {
            route: sum(row["quantity"] for row in rows[route] if row["item"] == item) for route in rows
        }
        is_flagged = bool(stock_row.get("needs_recount")) or f'"{item}"' in conflicts
        fields = {name: history.get(name) for name in ("events", "truth", "error", "has_code")}
        results.append({**fields, "actual": actual, "is_flagged": is_flagged})
    if output_path := get_option("output", None):
        Path(output_path).write_text(json.dumps(results))
    wrong = [row for row in results if not row["error"] and not row["is_flagged"] and row["actual"] != row["truth"]]
    check_condition(not wrong, f"{len(wrong)} of {len(results)} histories are wrong with no flag: {wrong[:1]}")


run_fleet_scenario(run_test)
