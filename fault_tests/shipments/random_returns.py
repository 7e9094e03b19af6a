"""Checks random trips of one name, with parts, returns, typos, amendments and reversals, against both shelves.

Each history has its own item and shipment name. Two tablets are offline in random phases. Every movement has seen the
previous one, so only corrections are concurrent. Options: --seed=N, --count=N, --codes, --output=FILE, --two-lines
for a second item on each waybill, --papers for receipts on any node with the paper's figure. --control omits the typos.
With --old-hub, the hub runs KUMO_BINARY_2DEE6307, and each phase must end with equal digests on both releases.
"""

import json
import random
import sys
from collections import Counter
from pathlib import Path

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, IS_CONTROL, OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError

PHASE_COUNT = 5
ROUTE = {"from": "depot", "to": "north"}


def generate_history(generator):
    events, truth = [], {"depot": 1000, "north": 0, "handoffs": 0, "losses": 0, "early-receipts": 0}
    trip_count, is_handoff = generator.choice([1, 2, 2, 3]), generator.random() < 0.3
    typo_probability = 0 if IS_CONTROL else 0.6 / trip_count

    def add_event(kind, quantity):
        has_typo = kind != "return" and generator.random() < typo_probability
        typed = quantity + generator.choice([-7, -3, 4, 10]) * has_typo
        events.append({"kind": kind, "id": len(events), "true": quantity, "typed": typed})

    for trip_index in range(trip_count):
        remainder = generator.randrange(90, 140)
        add_event("dispatch", remainder)
        truth["depot"] -= remainder
        for _ in range(0 if is_handoff else generator.choice([0, 0, 1, 1, 2])):
            add_event("part", quantity := generator.randrange(12, 30))
            truth["north"], remainder = truth["north"] + quantity, remainder - quantity
        if trip_index == trip_count - 1 and generator.random() < 0.3:
            truth["handoffs"] = remainder
        elif generator.random() < 0.45:
            add_event("return", remainder)
            truth["depot"] += remainder
        else:
            loss = generator.choice([0, 0, 2, 5])
            add_event("receive", remainder - loss)
            truth["north"], truth["losses"] = truth["north"] + remainder - loss, truth["losses"] + loss
    for event in [event for event in events if event["typed"] != event["true"]]:
        index = generator.randint(events.index(event) + 1, len(events))
        events.insert(index, {"kind": "amend", "id": event["id"], "true": event["true"]})
    phases = sorted(generator.randrange(PHASE_COUNT) for _ in events)
    is_sequential = generator.random() < 0.25
    writers, origins = [generator.randrange(3) for _ in range(PHASE_COUNT)], {}
    for event, phase in zip(events, phases):
        is_concurrent = event["kind"] == "amend" and origins[event["id"]] < phase and not is_sequential
        event["phase"], event["node"] = phase, generator.randrange(3) if is_concurrent else writers[phase]
        if "--papers" in sys.argv and event["kind"] in ("part", "receive"):
            event["node"] = generator.randrange(3)
        origins.setdefault(event["id"], phase)
        if event["kind"] == "amend" and origins[event["id"]] == phase:
            event["node"] = next(other["node"] for other in events if other["id"] == event["id"])
    return {"events": events, "truth": truth, "is_handoff": is_handoff, "receipts": {}, "log": []}


def write_event(node, history, event):
    item, kind = history["item"], event["kind"]
    if kind == "amend":
        request = {"id": history["receipts"][event["id"]]["id"], "item": item, "quantity": event["true"]}
        draft = node.call_api("POST", "/v1/drafts/amendment", request)["operation"]
        node.write_operation(draft)
        indexes = {receipt["id"]: index for index, receipt in history["receipts"].items()}
        return [
            (indexes.get(part.get("id")), part.get("quantity"), part.get("expected")) for part in draft["operations"]
        ]
    if kind == "dispatch" and ("--codes" in sys.argv or "name" not in history):
        is_code = "--codes" in sys.argv
        history["name"] = node.call_api("POST", "/v1/shipment-codes")["shipment"] if is_code else f"truck-{item}"
    line, name = {"item": item, "quantity": event["typed"]}, history["name"]
    if history["is_handoff"] and kind == "return":
        operation = {"type": "handoff.cancel", "handoff": name}
    elif history["is_handoff"]:
        operation = {"type": f"handoff.{'offer' if kind == 'dispatch' else 'accept'}", "handoff": name, **ROUTE, **line}
    elif kind == "dispatch":
        operation = {"type": "shipment.dispatch", "shipment": name, **ROUTE, "lines": [line]}
    else:
        rows = node.list_items("/v1/handoffs", search=name)
        remainder = sum(row["quantity"] for row in rows if row["item"] == item and row["handoff"] == name)
        line["expected"] = event["typed"] if kind == "part" else remainder
        line["quantity"] = remainder if kind == "return" else line["quantity"]
        site = "depot" if kind == "return" else "north"
        operation = {"type": "shipment.receive", "shipment": name, **ROUTE, "site": site, "lines": [line]}
        if "--papers" in sys.argv and kind == "receive":
            line["expected"] = history["paper_quantity"]
    if "--two-lines" in sys.argv and "lines" in operation and kind != "part":
        operation["lines"].append(
            {"item": f"{item}y", "quantity": 10} | ({} if kind == "dispatch" else {"expected": 10})
        )
    history["paper_quantity"] = event["typed"] if kind == "dispatch" else history["paper_quantity"] - event["true"]
    history["receipts"][event["id"]] = node.write_operation(operation)
    return line["quantity"], line.get("expected")


def run_test(fleet):
    hub, generator = fleet.hub, random.Random(int(get_option("seed", 1)))
    histories = [generate_history(generator) for _ in range(int(get_option("count", 500)))]
    for index, history in enumerate(histories):
        history["item"] = f"i{index}x"
    items = [history["item"] + suffix for history in histories for suffix in ("", "y")]
    hub.write_operations([build_stock("receive", "depot", item, 1000) for item in items])
    tablets = [fleet.add_device(name) for name in ("tablet-1", "tablet-2")]
    for phase in range(PHASE_COUNT):
        fleet.disconnect(*tablets)
        for history in histories:
            for event in history["events"]:
                if event["phase"] == phase and "error" not in history:
                    label = f"p{phase} n{event['node']} #{event['id']} {event['kind']} true {event['true']}"
                    try:
                        history["log"].append(f"{label} {write_event(fleet.nodes[event['node']], history, event)}")
                    except RequestError as error:
                        history["error"] = f"{label}: {error}"
        for tablet in tablets:
            fleet.connect(tablet, idle_seconds=0)
        fleet.connect(*tablets, idle_seconds=0)
    rows = {route: hub.list_items(f"/v1/{route}") for route in ("stock", "handoffs", "losses", "early-receipts")}
    conflicts, results, sums = json.dumps(hub.list_items("/v1/conflicts")), [], Counter()
    for route, items in rows.items():
        for row in items:
            sums[row["site"] if route == "stock" else route, row["item"]] += row["quantity"]
    flagged = {(row["site"], row["item"]) for row in rows["stock"] if row.get("needs_recount")}
    for history in histories:
        item, truth = history["item"], history["truth"]
        actual = {name: sums[name, item] for name in truth}
        flags = [site for site in ROUTE.values() if (site, item) in flagged] + ["conflict"] * (f'"{item}"' in conflicts)
        problems = [site for site in ROUTE.values() if actual[site] != truth[site] and site not in flags]
        problems += ["transit"] * (actual != truth and not flags and not problems)
        problems += ["needless flag"] * (actual == truth and bool(flags))
        problems = ["refused"] if "error" in history else [] if "conflict" in flags else problems
        fields = {name: history.get(name) for name in ("log", "truth", "error", "is_handoff")}
        results.append({**fields, "actual": actual, "flags": flags, "problems": problems})
    if output_path := get_option("output", None):
        Path(output_path).write_text(json.dumps(results))
    kinds = Counter(problem for result in results for problem in result["problems"])
    is_met = "--old-hub" in sys.argv or not kinds["depot"] + kinds["north"]
    check_condition(is_met, f"{len(results)} histories have {dict(kinds)}; the digest is {hub.get_json('/v1/digest')}")


run_fleet_scenario(run_test, OLD_BINARIES["0.3.0"] if "--old-hub" in sys.argv else BINARY)
