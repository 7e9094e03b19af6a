"""Checks random waybills, typos, amendments, reversals and counts against the physical goods.

Each history has its own two items. A hub and three tablets save the drafts that the console uses. The links change
between steps, which are 20 minutes apart. The check covers stock, transit, losses, cards, reports and the SQLite export.
Options: --seed=N, --count=N, --steps=N, --stock=N, --counts=PROBABILITY, --protected, --late=PROBABILITY,
--hubs=N, --period-entries=N, --restarts, --output=FILE. --control omits the typos.
"""

import contextlib
import json
import random
import signal
import sqlite3
import sys
import time
from collections import Counter
from pathlib import Path

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, MINUTE_SECONDS, format_time
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RECONCILE_SECONDS, RequestError

SITES = ("depot", "north")
OPENING_QUANTITY = int(get_option("stock", 1000))
COUNT_PROBABILITY = float(get_option("counts", 0.15))
LATE_PROBABILITY = float(get_option("late", 0))
IS_PROTECTED = "--protected" in sys.argv


class History:
    def __init__(self, fleet, index, generator):
        self.fleet, self.generator, self.log = fleet, generator, []
        self.items = [f"item-{index}-{suffix}" for suffix in "ab"[: generator.choice([1, 1, 2])]]
        self.shelves = Counter({(site, item): OPENING_QUANTITY for site in SITES for item in self.items})
        self.totals, self.trip, self.mistakes, self.refusals = Counter(), None, [], []
        self.papers, self.past_shelves = [], []
        self.activity = generator.choice([0.3, 0.5, 0.8])
        self.typo_probability = 0 if IS_CONTROL else generator.choice([0.2, 0.4])

    def select_node(self, site):
        return self.generator.choice([*self.fleet.site_nodes[site] * 2, self.fleet.hub])

    def type_quantity(self, quantity):
        is_typo = self.generator.random() < self.typo_probability
        return max(1, quantity + self.generator.choice([-9, -4, 6, 20])) if is_typo else quantity

    def save_operation(self, node, operation, label):
        """Returns the receipt, or None after a refusal. A clerk overrides a refusal for lack of stock."""
        try:
            try:
                receipt = node.write_operation(operation)
            except RequestError as error:
                if "insufficient_stock" not in str(error) or IS_PROTECTED or "loss" in str(error):
                    raise
                receipt = node.call_api("POST", "/v1/operations?precheck=false", operation)
                label += " (no precheck)"
                if receipt["outcome"] != "applied":
                    raise
        except RequestError as error:
            self.log.append(f"{node.name} REFUSED {label}: {error}")
            self.refusals.append(f"{label}: {error}")
            return None
        self.log.append(f"{node.name} {label} [{receipt['id'][:4]}{receipt['id'][32:]}]")
        return receipt

    def add_mistake(self, receipt, site, operation, typed, actual, **fields):
        wrong = {item: actual[item] for item in typed if typed[item] != actual[item]}
        if wrong:
            mistake = {"receipt": receipt, "site": site, "operation": operation, "wrong": wrong, "actual": actual}
            self.mistakes.append({**mistake, "time": format_time(self.fleet.read_time()), **fields})

    def build_options(self, node, site):
        return {"completed": True} if node in self.fleet.site_nodes[site] else {}

    def dispatch_goods(self):
        node = self.select_node("depot")
        actual = {item: min(self.generator.randrange(50, 120), self.shelves["depot", item]) for item in self.items}
        if min(actual.values()) < 20:
            return
        typed = {item: self.type_quantity(quantity) for item, quantity in actual.items()}
        route = {
            "shipment": node.call_api("POST", "/v1/shipment-codes")["shipment"],
            "from": "depot",
            "to": "north",
        }
        lines = [{"item": item, "quantity": quantity} for item, quantity in typed.items()]
        operation = {"type": "shipment.dispatch", **route, "lines": lines, **self.build_options(node, "depot")}
        if receipt := self.save_operation(node, operation, f"dispatch {[*typed.values()]} true {[*actual.values()]}"):
            codes = " ".join(node.get_json("/v1/waybill", shipment=route["shipment"])["codes"])
            self.trip = {"route": route, "codes": codes, "truck": dict(actual), "has_part": False}
            for item, quantity in actual.items():
                self.shelves["depot", item] -= quantity
            self.add_mistake(receipt, "depot", operation, typed, actual)

    def draft_receipt(self, node, codes):
        return node.call_api("POST", "/v1/drafts/receipt", codes.encode())["operation"]

    def build_receipt(self, draft, typed, is_partial):
        references = {line["item"]: line["expected"] for line in draft["lines"]}
        lines = [
            {"item": item, "expected": references.get(item, 0), "quantity": quantity}
            for item, quantity in typed.items()
        ]
        for line in lines:
            line["expected"] = min(line["expected"], line["quantity"]) if is_partial else line["expected"]
        return {**draft, "lines": [line for line in lines if line["expected"] or line["quantity"]]}

    def receive_goods(self):
        trip, generator = self.trip, self.generator
        # A clerk can state the last part only on a node that has the earlier ones.
        nodes = [self.select_node("north"), *self.fleet.site_nodes["north"], self.fleet.hub]
        node = next(node for node in nodes if all(is_known(node, part) for part in trip.setdefault("parts", [])))
        is_partial = min(trip["truck"].values()) > 40 and generator.random() < 0.4
        actual = {
            item: generator.randrange(10, 30) if is_partial else quantity - generator.choice([0, 0, 0, 3, 8])
            for item, quantity in trip["truck"].items()
        }
        typed = {item: self.type_quantity(quantity) for item, quantity in actual.items()}
        try:
            draft = self.draft_receipt(node, trip["codes"])
        except RequestError as error:
            self.log.append(f"{node.name} REFUSED scan: {error}")
            return self.refusals.append(f"scan: {error}")
        operation = self.build_receipt(draft, typed, is_partial)
        figures = [(line["expected"], line["quantity"]) for line in operation["lines"]]
        label = f"{'part' if is_partial else 'receive'} {figures} true {[*actual.values()]}"
        if receipt := self.save_operation(node, operation, label):
            for item, quantity in actual.items():
                self.shelves["north", item] += quantity
                trip["truck"][item] -= quantity
                self.totals["lost", item] += 0 if is_partial else trip["truck"][item]
            trip["parts"].append(receipt)
            self.add_mistake(receipt, "north", operation, typed, actual, trip=trip, is_partial=is_partial)
            self.trip = trip if is_partial else None

    def issue_goods(self):
        site, item = self.generator.choice(SITES), self.generator.choice(self.items)
        node, quantity = self.select_node(site), min(self.generator.randrange(10, 60), self.shelves[site, item])
        if quantity:
            typed = self.type_quantity(quantity)
            operation = build_stock("issue", site, item, typed, **self.build_options(node, site))
            if receipt := self.save_operation(node, operation, f"issue {site} {item[-1]} {typed} true {quantity}"):
                self.shelves[site, item] -= quantity
                self.totals["issued", site, item] += quantity
                self.add_mistake(receipt, site, operation, {item: typed}, {item: quantity})

    def move_on_paper(self):
        """Moves goods, and leaves their entry for a later step."""
        (source, destination), item = self.generator.sample(SITES, 2), self.generator.choice(self.items)
        if quantity := min(self.generator.randrange(10, 60), self.shelves[source, item]):
            operation = build_stock("issue", source, item, quantity, completed=True)
            self.shelves[source, item] -= quantity
            if self.generator.random() < 0.5 and not IS_PROTECTED:
                route = {"type": "stock.move", "from": source, "to": destination}
                operation = {**route, "item": item, "quantity": quantity, "completed": True}
                self.shelves[destination, item] += quantity
            self.papers.append((source, {**operation, "occurred_at": format_time(self.fleet.read_time())}))
            self.log.append(f"paper {operation['type']} {source} {item[-1]} {quantity}")

    def enter_paper(self):
        site, operation = self.papers[0]
        item, quantity = operation["item"], operation["quantity"]
        typed = self.type_quantity(quantity)
        if receipt := self.save_operation(self.select_node(site), {**operation, "quantity": typed}, f"enter {typed}"):
            self.papers.pop(0)
            self.add_mistake(receipt, site, operation, {item: typed}, {item: quantity}, time=operation["occurred_at"])

    def count_goods(self):
        site, item = self.generator.choice(SITES), self.generator.choice(self.items)
        node, theft = self.select_node(site), min(self.generator.choice([0, 0, 0, 2]), self.shelves[site, item])
        operation = node.build_count(site, item, self.shelves[site, item] - theft)
        label = f"count {site} {item[-1]} {operation['counted']} shown {operation['observed_quantity']} theft {theft}"
        if self.save_operation(node, operation, label):
            self.shelves[site, item] -= theft
            self.totals["stolen", site, item] += theft

    def correct_mistake(self, mistake):
        node, receipt = self.select_node(mistake["site"]), mistake["receipt"]
        if not is_known(node, receipt):
            return
        label, operation = f"{receipt['id'][:4]}{receipt['id'][32:]}", mistake["operation"]
        is_last_receipt = "trip" in mistake and mistake["trip"]["parts"][-1] is receipt and not mistake["is_partial"]
        if (operation["type"] == "stock.issue" or is_last_receipt) and self.generator.random() < 0.3:
            if not all(is_known(node, part) for part in mistake.get("trip", {}).get("parts", [])):
                return
            if self.save_operation(node, {"type": "entry.reverse", "id": receipt["id"]}, f"reverse {label}"):
                self.mistakes.remove(mistake)
                try:
                    if is_last_receipt:
                        draft = self.draft_receipt(node, mistake["trip"]["codes"])
                        operation = self.build_receipt(draft, mistake["actual"], False)
                    else:
                        operation = {**operation, "quantity": mistake["actual"][operation["item"]]}
                except RequestError as error:
                    self.log.append(f"{node.name} REFUSED scan after reversal: {error}")
                    self.is_incomplete = True
                    return self.refusals.append(f"scan after reversal: {error}")
                figures = [(line["expected"], line["quantity"]) for line in operation.get("lines", [])]
                if not self.save_operation(node, {**operation, "occurred_at": mistake["time"]}, f"re-enter {figures}"):
                    self.is_incomplete = True
            return
        for item, quantity in list(mistake["wrong"].items()):
            request = {"id": receipt["id"], "item": item, "site": mistake["site"], "quantity": quantity}
            try:
                draft = node.call_api("POST", "/v1/drafts/amendment", request)["operation"]
            except RequestError as error:
                self.log.append(f"{node.name} REFUSED draft of {label}: {error}")
                return self.refusals.append(f"draft: {error}")
            parts = [
                {key: value[32:] if key == "id" else value for key, value in part.items() if key in AMENDMENT_FIELDS}
                for part in draft["operations"]
            ]
            if self.save_operation(node, draft, f"amend {label} {item[-1]} {parts}"):
                del mistake["wrong"][item]
        if not mistake["wrong"]:
            self.mistakes.remove(mistake)

    is_incomplete = False

    def run_step(self, description, is_final):
        length = len(self.log)
        if is_final:
            for _ in list(self.papers):
                self.enter_paper()
            for mistake in list(self.mistakes):
                self.correct_mistake(mistake)
        elif self.generator.random() < self.activity:
            draw = self.generator.random()
            if self.mistakes and self.generator.random() < 0.35:
                self.correct_mistake(self.generator.choice(self.mistakes))
            elif self.papers and self.generator.random() < 0.3:
                self.enter_paper()
            elif self.generator.random() < LATE_PROBABILITY:
                self.move_on_paper()
            elif draw < COUNT_PROBABILITY:
                self.count_goods()
            elif draw < COUNT_PROBABILITY + 0.2:
                self.issue_goods()
            else:
                self.receive_goods() if self.trip else self.dispatch_goods()
        self.past_shelves.append(dict(self.shelves))
        self.log[length:] = [f"{description} {line}" for line in self.log[length:]]


AMENDMENT_FIELDS = ("id", "quantity", "expected")


def is_known(node, receipt):
    try:
        return bool(node.get_receipt(receipt))
    except RequestError:
        return False


def add_tablet(fleet, name, site):
    tablet = fleet.add_device(name, [site] if IS_PROTECTED else None)
    fleet.site_nodes.setdefault(site, []).append(tablet)
    return tablet


def list_problems(fleet, histories):
    """Returns the problems of each history whose mistakes are all corrected."""
    hub, path = fleet.hub, fleet.root / "export.sqlite"
    lists = {route: hub.list_items(f"/v1/{route}") for route in ("stock", "handoffs", "losses", "early-receipts")}
    conflicts, sums = json.dumps(hub.list_items("/v1/conflicts")), Counter()
    for route, rows in lists.items():
        for row in rows:
            sums[route, row["site"] if route == "stock" else None, row["item"]] += row["quantity"]
    flagged = {(row["site"], row["item"]) for row in lists["stock"] if row.get("needs_recount")}
    period = {"from": format_time(time.time() - DAY_SECONDS), "to": format_time(fleet.read_time() + DAY_SECONDS)}
    reports = {
        (site, line["item"]): line
        for site in SITES
        for line in hub.list_items("/v1/reports/period", site=site, **period)
    }
    closings = {
        (node.name, step, site, line["item"]): line["closing"]
        for site in SITES
        for node in (hub, fleet.site_nodes[site][0])
        for step, end in enumerate(fleet.step_ends)
        for line in node.list_items("/v1/reports/period", site=site, **{**period, "to": end})
    }
    hub.run_command("export", "sqlite", str(path))
    query = "SELECT site, item, sum(change) FROM movements GROUP BY 1, 2"
    exported = {(site, item): change for site, item, change in sqlite3.connect(path).execute(query)}
    for history in histories:
        problems = []
        for item in history.items * (not (history.mistakes or history.papers or history.is_incomplete)):
            is_clear = f'"{item}"' not in conflicts and not any((site, item) in flagged for site in SITES)
            transit = history.trip["truck"][item] if history.trip else 0
            expected = {"handoffs": transit, "losses": history.totals["lost", item], "early-receipts": 0}
            actual = {route: sums[route, None, item] for route in expected}
            if is_clear and actual != expected:
                problems.append(f"transit: {item} has {actual}; expected {expected}")
            for site in SITES:
                quantity, shelf, line = sums["stock", site, item], history.shelves[site, item], reports[site, item]
                if quantity != shelf and (site, item) not in flagged and f'"{item}"' not in conflicts:
                    problems.append(f"stock: {site} has {quantity} of {item}; expected {shelf}")
                for node in (hub, fleet.site_nodes[site][0]):
                    card = node.list_items("/v1/stock-card", site=site, item=item)
                    if sum(row["change"] for row in card) != quantity or "unexplained" in json.dumps(card):
                        problems.append(f"card: {site} {item} on {node.name} does not explain {quantity}")
                if exported[site, item] != quantity or max(line["closing"], 0) != quantity:
                    problems.append(f"export: {site} {item} {exported[site, item]} {line}; expected {quantity}")
                for name in ("hub", fleet.site_nodes[site][0].name) * is_clear:
                    expected_closings = [shelves[site, item] for shelves in history.past_shelves]
                    actual_closings = [closings[name, step, site, item] for step in range(len(expected_closings))]
                    if actual_closings != expected_closings:
                        problems.append(
                            f"closing: {site} {item} on {name} {actual_closings}; expected {expected_closings}"
                        )
                if is_clear and site == "north" and line["lost"] != actual["losses"]:
                    problems.append(f"report-loss: {line}; expected {actual}")
                if is_clear and line["adjusted"] != -history.totals["stolen", site, item]:
                    problems.append(f"report-variance: {line}; expected {-history.totals['stolen', site, item]}")
        yield {
            "problems": problems,
            "log": history.log,
            "refusals": history.refusals,
            "mistakes": len(history.mistakes),
        }


def run_test(fleet):
    generator, fleet.site_nodes = random.Random(int(get_option("seed", 1))), {}
    fleet.step_ends = []
    if entry_count := get_option("period-entries", None):
        fleet.hub.run_command("period", "set", entry_count)
    tablets = [add_tablet(fleet, name, site) for name, site in (("D", "depot"), ("N1", "north"), ("N2", "north"))]
    histories = [
        History(fleet, index, random.Random(generator.random())) for index in range(int(get_option("count", 300)))
    ]
    if IS_PROTECTED:
        fleet.hub.write_operations([build_protection(item) for history in histories for item in history.items])
        fleet.connect(*tablets)
    fleet.hub.write_operations(
        [build_stock("receive", *key, quantity) for history in histories for key, quantity in history.shelves.items()]
    )
    fleet.connect(*tablets)
    fleet.disconnect(*tablets)
    step_count, synchronized = int(get_option("steps", 12)), []
    for step in range(step_count + 2):
        fleet.advance_time(20 * MINUTE_SECONDS)
        synchronized.append("")
        for history in histories:
            history.run_step(f"{step}:", step >= step_count)
        fleet.step_ends.append(format_time(fleet.read_time() + 10 * MINUTE_SECONDS))
        if "--restarts" in sys.argv and generator.random() < 0.5:
            generator.choice(fleet.nodes).restart_process(signal_number=signal.SIGKILL)
        linked = [tablet for tablet in tablets if generator.random() < 0.35 or step >= step_count - 1]
        for tablet in generator.sample(linked, len(linked)):
            fleet.connect(tablet, idle_seconds=0)
        fleet.connect(*linked, idle_seconds=RECONCILE_SECONDS if generator.random() < 0.3 else 0)
        fleet.disconnect(*linked)
        synchronized[-1] = f"{step}:{','.join(tablet.name for tablet in linked)}"
        if step == step_count - 1:
            for group in fleet.hub.list_items("/v1/conflict-groups"):
                with contextlib.suppress(RequestError):
                    fleet.hub.call_api("POST", f"/v1/conflict-groups/{group['id']}/correct")
            fleet.connect(*tablets, idle_seconds=0)
            fleet.disconnect(*tablets)
        fleet.hub.run_command("export", "sqlite", str(fleet.root / "export.sqlite"))
    fleet.connect(*tablets, idle_seconds=RECONCILE_SECONDS)
    results = list(list_problems(fleet, histories))
    if output_path := get_option("output", None):
        Path(output_path).write_text(json.dumps({"links": synchronized, "results": results}))
    kinds = Counter(problem.split(":")[0] for result in results for problem in result["problems"])
    check_condition(not kinds, f"the problems of {len(results)} histories are {dict(kinds)}")


run_clock_scenario(run_test, int(get_option("hubs", 1)))
