"""Gives each of many items a short random history on devices that are often offline, and compares it with its shelves.

Options, as `--name=value`: seed, hubs, rounds, items, events (per item), period-entries, and `features`, a list with
commas of these names. With --control, no device disconnects, except for a wipe.

- Records: late, theft, mistakes, drafts, batches, before-count, no-instance, device-time, corrections, groups
- Goods: shipments, handoffs, returns, trade (more shipments), equal (few quantities), scarce, dense (short steps)
- Faults: bundles, clocks, hub-clocks, reboots, wipes (with retries), periods

Each violation is printed with its item's history. The kinds `stock`, `transit` and `loss`, and a changed pinned view, give
the exit code 1. The kinds `card`, `variance`, `report` and `residue` need review, since a documented limit can cause them.
"""

import collections
import contextlib
import heapq
import itertools
import json
import random
import re
import shutil
import signal
import uuid
from urllib.parse import urlencode

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, MINUTE_SECONDS, format_time, parse_time
from fault_tests.harness.operations import build_batch, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import VIOLATIONS, check_condition
from fault_tests.harness.waiting import RECONCILE_SECONDS, RequestError, wait_until

SEED = int(get_option("seed", 1))
FEATURES = get_option("features", "late,theft,mistakes,shipments,bundles").split(",")
SITES = ("north", "south")
STEP_COUNT = 24
STEP_SECONDS = (
    40,
    2 * MINUTE_SECONDS,
    5 * MINUTE_SECONDS,
    20 * MINUTE_SECONDS,
    HOUR_SECONDS,
    3 * HOUR_SECONDS,
    9 * HOUR_SECONDS,
)
if "dense" in FEATURES:
    STEP_SECONDS = (
        20,
        MINUTE_SECONDS,
        2 * MINUTE_SECONDS,
        4 * MINUTE_SECONDS,
        8 * MINUTE_SECONDS,
        15 * MINUTE_SECONDS,
        HOUR_SECONDS,
    )
generator = random.Random(SEED)


class Item:
    """The physical state of one item, and the history of its records."""

    def __init__(self, name):
        self.name, self.history, self.is_excluded = name, [], False
        self.features = {name for name in FEATURES if generator.random() < 0.6}
        self.shelf = {site: generator.choice((20, 40) if "scarce" in self.features else (200, 500)) for site in SITES}
        self.opening, self.balances, self.count_times = dict(self.shelf), [], {}
        self.undiscovered, self.stolen, self.lost = (collections.Counter() for _ in range(3))
        self.erroneous_ids, self.quantities = set(), generator.sample(range(3, 58), 55)

    def take_quantity(self):
        """Returns a quantity that no theft equals."""
        return generator.choice((10, 10, 20)) if "equal" in self.features else self.quantities.pop()


class Run:
    def __init__(self, fleet):
        self.fleet, self.tasks, self.sequence = fleet, [], itertools.count()
        self.started_at, self.counts, self.faults = fleet.read_time(), collections.Counter(), []
        self.requests, self.reports = collections.defaultdict(list), {}
        self.devices = [
            fleet.add_device(f"tablet-{index}", relay=fleet.hubs[index % len(fleet.hubs)]) for index in range(4)
        ]

    def describe_time(self, seconds=None):
        return f"{((seconds or self.fleet.read_time()) - self.started_at) / MINUTE_SECONDS:8.1f}"

    def log_event(self, item, text):
        item.history.append((self.fleet.read_time(), text))
        if text.startswith("PHYSICAL"):
            balances = {site: item.shelf[site] + item.undiscovered[site] for site in SITES}
            item.balances.append((self.fleet.read_time(), " count " in text, balances))

    def schedule_task(self, delay, task, has_deadline=False):
        """Runs `task` after about `delay` seconds, or before they have passed if it `has_deadline`."""
        heapq.heappush(self.tasks, (self.fleet.read_time() + delay, next(self.sequence), has_deadline, task))

    def advance_time(self, seconds):
        end = self.fleet.read_time() + seconds
        while any(task[2] and task[0] < end for task in self.tasks):
            step = int(min(seconds, 3 * MINUTE_SECONDS))
            self.run_tasks(lambda task, step=step: task[2] and task[0] < self.fleet.read_time() + step)
            self.fleet.advance_time(step)
            if (seconds := seconds - step) == 0:
                break
        if seconds:
            self.fleet.advance_time(seconds)
        self.run_tasks(lambda task: task[0] < self.fleet.read_time())

    def run_tasks(self, is_due):
        due_tasks = sorted(filter(is_due, self.tasks))
        self.tasks = [task for task in self.tasks if task not in due_tasks]
        for task in due_tasks:
            task[3]()

    def send_operation(self, item, node, operation, query="", key=None):
        """Returns the receipt, or the code of the refusal. A retry has the `key` of its first attempt."""
        query_text = f"{query} RETRY" if key else query
        if "wipes" in FEATURES and not key and generator.random() < 0.5:
            key = node.call_api("POST", "/v1/idempotency-keys", operation)["key"]
        key = key or str(uuid.uuid4())
        fields = {name: value for name, value in operation.items() if name not in ("item", "instance")}
        if "occurred_at" in fields:
            fields["occurred_at"] = self.describe_time(parse_time(fields["occurred_at"])).strip()
        try:
            result = node.call_api("POST", f"/v1/operations{query}", operation, {"Idempotency-Key": key})
            self.requests[node.name].append((item, node, operation, query, key))
            outcome = f"{result['id'][:4]}:{result['id'].split(':')[1]} {result.get('reason', '')}"
        except RequestError as error:
            if error.status not in (409, 503):
                raise
            result, outcome = error.code, str(error)[:230]
        link = "online" if node.proxy is None or node.proxy.is_open else "offline"
        self.log_event(item, f"{node.name} {link} {query_text} {json.dumps(fields).replace(chr(34), '')} -> {outcome}")
        self.counts[operation["type"]] += 1
        return result

    def schedule_record(self, item, node, save_record):
        """Calls `save_record(fields)` at once, within 10 minutes, or later with an `occurred_at`."""
        choice, occurred_at = generator.random(), self.fleet.read_time()
        if "late" not in item.features or choice < 0.45:
            save_record({})
        elif choice < 0.65:
            self.schedule_task(generator.uniform(1, 9) * MINUTE_SECONDS, lambda: save_record({}), has_deadline=True)
        else:
            delay = generator.choice((5 * MINUTE_SECONDS, HOUR_SECONDS, 5 * HOUR_SECONDS, DAY_SECONDS))
            self.schedule_task(delay, lambda: save_record(self.build_date(item, node, occurred_at)))

    def build_date(self, item, node, seconds):
        """A clerk with the feature `device-time` derives the date from the clock of `node`."""
        return {"occurred_at": format_time(seconds + node.clock_error_seconds * ("device-time" in item.features))}

    def record_movement(self, item, node, operation, amendment=None, is_erroneous=False):
        moved_at = self.fleet.read_time()

        def save_record(fields):
            if "before-count" in item.features and not set(FEATURES) & {"clocks", "hub-clocks"}:
                sites = [operation["site"]] if "site" in operation and "lines" not in operation else []
                times = [node.get_form_row(site, item.name).get("counted_at") for site in sites]
                if any(times) and parse_time(times[0]) > moved_at + 10 * MINUTE_SECONDS:
                    fields = {"before_count": sites}
                elif any(times) and not fields and parse_time(times[0]) < moved_at - 2:
                    fields = {"before_count": []}
            body = {**operation, **fields}
            if "batches" in item.features and generator.random() < 0.5:
                body = build_batch({"type": "kv.put", "key": item.name, "value": 1}, body)
            result = self.send_operation(item, node, body)
            if result == "insufficient_stock" and not is_erroneous:
                result = self.send_operation(item, node, body, "?precheck=false")
            elif (
                isinstance(result, str)
                and not is_erroneous
                and operation["type"] in ("shipment.receive", "handoff.accept")
            ):
                result = self.send_operation(item, node, {**operation, **fields, "additional": True})
            if isinstance(result, str) or result["outcome"] != "applied":
                item.is_excluded |= not is_erroneous
            elif is_erroneous:
                item.erroneous_ids.add(result["id"])
                self.schedule_decision(item, node, {"type": "entry.reverse", "id": result["id"]})
            elif amendment:
                self.schedule_decision(
                    item, node, {"type": "entry.amend", "id": result["id"], "item": item.name, **amendment}
                )

        self.schedule_record(item, node, save_record)

    def schedule_decision(self, item, writer, operation):
        deadline = self.fleet.read_time() + 10 * DAY_SECONDS

        def save_decision():
            node = generator.choice([writer, *self.devices, self.fleet.hub])
            try:
                node.get_receipt(operation)
            except RequestError:
                if "wipes" in FEATURES and self.fleet.read_time() < deadline:
                    return self.schedule_task(HOUR_SECONDS, save_decision)
                node = writer
            body = operation
            if "drafts" in item.features and operation["type"] == "entry.amend":
                request = {name: operation[name] for name in ("id", "item", "quantity")}
                try:
                    body = node.call_api("POST", "/v1/drafts/amendment", request)["operation"]
                except RequestError as error:
                    item.is_excluded |= "already has" not in str(error)
                    return
            result = self.send_operation(item, node, body)
            if result == "insufficient_stock":
                result = self.send_operation(item, node, body, "?precheck=false")
            # The reversal of a `duplicate` leaves its other attempt in effect.
            is_void = result == "not_found" and operation["type"] == "entry.reverse" and "wipes" not in FEATURES
            item.is_excluded |= not is_void and (isinstance(result, str) or result["outcome"] != "applied")

        # Two clerks may notice the same mistake.
        for _ in range(generator.choice((1, 1, 1, 2))):
            self.schedule_task(
                generator.choice((MINUTE_SECONDS, HOUR_SECONDS, 5 * HOUR_SECONDS, DAY_SECONDS)), save_decision
            )

    def decide_conflicts(self, node, items, probability=1):
        """Corrects the conflicts whose goods have moved, and resolves the others."""
        by_name = {item.name: item for item in items}
        for conflict in node.list_items("/v1/conflicts"):
            name = re.search(r"item-\d+-\d+", json.dumps(conflict))
            item = by_name.get(name and name[0])
            if item and "groups" in FEATURES and not item.erroneous_ids and generator.random() < probability:
                with contextlib.suppress(RequestError):
                    result = node.call_api("POST", f"/v1/conflict-groups/{conflict['id']}/correct")
                    self.log_event(item, f"{node.name} corrects the group of {conflict['id']}: {len(result['items'])}")
            elif item and conflict["operation"]["type"] != "stock.count" and generator.random() < probability:
                verb = "resolve" if conflict["id"] in item.erroneous_ids else "correct"
                self.log_event(
                    item, f"conflict {conflict['id'][:4]}:{conflict['id'].split(':')[1]} {conflict['reason']}"
                )
                self.send_operation(item, node, {"type": f"conflict.{verb}", "id": conflict["id"]})

    def move_goods(self, item, node, site):
        kind, quantity = generator.choice(("receive", "issue", "issue", "move")), item.take_quantity()
        other_site = SITES[site == SITES[0]]
        deltas = {"receive": {site: 1}, "issue": {site: -1}, "move": {site: -1, other_site: 1}}[kind]
        if kind != "receive" and quantity > item.shelf[site]:
            return
        operation = build_stock(kind, site, item.name, quantity)
        if kind == "move":
            operation.update({"from": operation.pop("site"), "to": other_site})
        mistake = generator.choice((None, "quantity", "entry")) if "mistakes" in item.features else None
        if kind != "receive" and not mistake and generator.random() < 0.5:
            if isinstance(self.send_operation(item, node, operation), str):
                return
        else:
            operation.update({"completed": True} if kind != "receive" and generator.random() < 0.6 else {})
            if mistake == "quantity":
                operation["quantity"] = item.take_quantity()
            amendment = {"quantity": quantity} if mistake == "quantity" else None
            self.record_movement(item, node, operation, amendment, mistake == "entry")
        if mistake != "entry":
            for name, sign in deltas.items():
                item.shelf[name] += sign * quantity
            self.log_event(item, f"PHYSICAL {kind} {quantity} at {site}: {item.shelf}")

    def ship_goods(self, item, node, site):
        parts = [item.take_quantity() for _ in range(generator.choice((1, 1, 2)))]
        if sum(parts) > item.shelf[site]:
            return
        destination, name = SITES[site == SITES[0]], node.call_api("POST", "/v1/shipment-codes")["shipment"]
        route = {"shipment": name, "from": site, "to": destination}
        item.shelf[site] -= sum(parts)
        self.log_event(item, f"PHYSICAL dispatch {parts} at {site}: {item.shelf}")
        lines = [{"item": item.name, "quantity": sum(parts)}]
        dispatch = {"type": "shipment.dispatch", **route, "lines": lines}
        is_handoff = "handoffs" in item.features and len(parts) == 1
        handoff = {"handoff": name, "from": site, "to": destination, "item": item.name}
        if is_handoff:
            dispatch = {"type": "handoff.offer", **handoff, "quantity": parts[0]}
        self.record_movement(item, node, {**dispatch, **({"completed": True} if generator.random() < 0.5 else {})})

        def receive_part(expected):
            quantity = expected - generator.choice((0, 0, 1, 2))
            arrival_site = site if "returns" in item.features and generator.random() < 0.3 else destination
            item.shelf[arrival_site] += quantity
            item.lost[destination] += expected - quantity
            self.log_event(item, f"PHYSICAL arrival {quantity} of {expected} at {arrival_site}: {item.shelf}")
            line, amendment = {"item": item.name, "expected": expected, "quantity": quantity}, None
            if "mistakes" in item.features and generator.random() < 0.4:
                line["quantity"], amendment = generator.randrange(quantity), {"quantity": quantity}
            receipt = {"type": "shipment.receive", **route, "site": arrival_site, "lines": [line]}
            if is_handoff and arrival_site == destination:
                receipt = {"type": "handoff.accept", **handoff, "quantity": line["quantity"] or 1}
            self.record_movement(item, generator.choice(self.devices), receipt, amendment)
            if "mistakes" in item.features and generator.random() < 0.15:
                self.record_movement(item, generator.choice(self.devices), receipt, is_erroneous=True)

        for part in parts:
            self.schedule_task(generator.choice((HOUR_SECONDS, 5 * HOUR_SECONDS)), lambda part=part: receive_part(part))

    def count_shelf(self, item, node, site):
        operation, counted_at = node.build_count(site, item.name, item.shelf[site]), self.fleet.read_time()
        item.undiscovered[site] = 0
        self.log_event(item, f"PHYSICAL count {item.shelf[site]} at {site}")

        def save_record(fields):
            if "no-instance" in item.features and fields:
                operation.pop("instance", None)
                operation.pop("observed_quantity")
            result = self.send_operation(item, node, {**operation, **fields})
            if isinstance(result, str) and not fields:
                result = self.send_operation(item, node, {**operation, **self.build_date(item, node, counted_at)})
            item.is_excluded |= isinstance(result, str)

        self.schedule_record(item, node, save_record)

    def run_event(self, item):
        node, site = generator.choice([*self.devices, self.fleet.hubs[-1]]), generator.choices(SITES, (4, 1))[0]
        choice = generator.random()
        if choice < 0.35:
            self.count_shelf(item, node, site)
        elif choice < 0.45 and "theft" in item.features and item.shelf[site] >= 2:
            quantity = generator.choice((1, 2))
            item.shelf[site] -= quantity
            item.undiscovered[site] += quantity
            item.stolen[site] += quantity
            self.log_event(item, f"PHYSICAL theft {quantity} at {site}: {item.shelf}")
        elif choice > (0.5 if "trade" in FEATURES else 0.8) and "shipments" in item.features:
            self.ship_goods(item, node, generator.choice(SITES))
        else:
            self.move_goods(item, node, site)

    def wipe_device(self, device):
        """Wipes `device` once another has its writes, lets it fetch a view, and retries its last requests."""
        carrier = generator.choice([other for other in self.devices if other is not device])
        self.fleet.connect(carrier, idle_seconds=0)
        self.fleet.disconnect(carrier)
        carrier.import_from(device)
        device.stop_process(signal.SIGKILL)
        shutil.rmtree(device.directory / "data")
        device.start_process()
        self.fleet.connect(device, idle_seconds=0)
        self.log_fault(f"{device.name} is wiped and online; {carrier.name} is offline with its writes")
        if generator.random() < 0.6:
            self.fleet.disconnect(device)
        for request in self.requests.pop(device.name, [])[-150:]:
            self.schedule_task(
                generator.choice((0, 0, HOUR_SECONDS)), lambda request=request: self.send_operation(*request)
            )

    def log_fault(self, text):
        self.faults.append((self.fleet.read_time(), f"    fault: {text}"))

    def draw_clock_error(self):
        magnitude = generator.choice(
            (
                0,
                0,
                25,
                100,
                170,
                5 * MINUTE_SECONDS,
                20 * MINUTE_SECONDS,
                3 * HOUR_SECONDS,
                2 * DAY_SECONDS,
                400 * DAY_SECONDS,
            )
        )
        return int(magnitude * generator.uniform(0.7, 1.3)) * generator.choice((-1, 1))

    def inject_faults(self):
        fleet, device = self.fleet, generator.choice(self.devices)
        if generator.random() < 0.6 and not IS_CONTROL:
            if device.proxy.is_open:
                fleet.disconnect(device)
            elif generator.random() < 0.5:
                fleet.connect(device, idle_seconds=generator.choice((0, 0, 0, RECONCILE_SECONDS - 2)))
            self.log_fault(f"{device.name} is {'online' if device.proxy.is_open else 'offline'}")
        if "wipes" in FEATURES and generator.random() < 0.12:
            self.wipe_device(generator.choice(self.devices))
        if "bundles" in FEATURES and generator.random() < 0.2:
            source, target = generator.sample(self.devices, 2)
            with contextlib.suppress(RequestError):
                target.call_api("POST", "/v1/bundle", source.call_api("GET", "/v1/bundle"))
                self.log_fault(f"{target.name} imports the bundle of {source.name}")
        for feature, nodes, rate in (("clocks", self.devices, 0.25), ("hub-clocks", fleet.hubs, 0.08)):
            if feature in FEATURES and generator.random() < rate:
                node = generator.choice(nodes)
                is_reboot = "reboots" in FEATURES and node.proxy is not None and generator.random() < 0.5
                node.restart_process(self.draw_clock_error(), is_reboot)
                wait_until(lambda node=node: node.get_json("/v1/digest"), f"the view of {node.name}")
                self.log_fault(f"{node.name} has the clock error {node.clock_error_seconds} s, reboot: {is_reboot}")

    def report_violation(self, kind, item, text):
        self.counts[f"VIOLATION {kind}"] += 1
        if kind in ("stock", "transit", "loss"):
            VIOLATIONS.append(text)
        print(f"=== {kind} {item.name} ({len(item.history)} events): {text}; opening {item.opening}")
        faults = [fault for fault in self.faults if fault[0] < item.history[-1][0] + HOUR_SECONDS]
        for seconds, event in sorted(item.history + faults):
            print(self.describe_time(seconds), event)
        item.is_excluded = True

    def check_items(self, items, phase):
        hub = self.fleet.hub
        view = {"view_id": hub.call_api("POST", "/v1/views")["view_id"]}
        rows = {(row["site"], row["item"]): row for row in hub.list_items("/v1/stock", **view)}
        conflicts, early_receipts = (
            json.dumps(hub.list_items(f"/v1/{route}", **view)) for route in ("conflicts", "early-receipts")
        )
        losses = {(row["site"], row["item"]): row["quantity"] for row in hub.list_items("/v1/losses", **view)}
        transit = hub.list_items("/v1/handoffs", **view)
        for item in items if phase == "recounted" else ():
            lines = [line for line in transit if line["item"] == item.name]
            item_losses = collections.Counter({site: losses.get((site, item.name), 0) for site in SITES})
            if not item.is_excluded and (lines or f'"{item.name}"' in early_receipts or item_losses != item.lost):
                self.report_violation("residue", item, f"transit {lines}, losses {item_losses}, lost {item.lost}")
        for item, site in itertools.product(items, SITES):
            row, expected = rows.get((site, item.name), {"quantity": 0}), item.shelf[site] + item.undiscovered[site]
            has_flag = any(rows.get((name, item.name), {}).get("needs_recount") for name in SITES)
            if item.is_excluded or f'"{item.name}"' in conflicts or row.get("needs_recount"):
                self.counts[f"{phase} {'excluded' if item.is_excluded else 'flagged'}"] += 1
                continue
            self.counts[f"{phase} checked"] += 1
            lines = [line for line in transit if line["item"] == item.name]
            if row["quantity"] != expected:
                self.report_violation("stock", item, f"{phase}: expected {expected}, got {row}")
            elif (lines or f'"{item.name}"' in early_receipts) and not has_flag:
                self.report_violation("transit", item, f"{phase}: all goods arrived; {lines} or an early receipt")
            elif losses.get((site, item.name), 0) != item.lost[site] and not has_flag:
                self.report_violation("loss", item, f"{phase}: lost {item.lost}, got {losses.get((site, item.name))}")
            elif phase == "reconciled" and not set(FEATURES) & {"trade"}:
                self.check_card(item, site, row)

    def check_card(self, item, site, row):
        card = self.fleet.hub.list_items("/v1/stock-card", site=site, item=item.name)
        variance = sum(line["change"] for line in card if line["type"] == "stock.count")
        summary = [(line["type"], line["change"], line["balance"]) for line in card]
        if card[-1]["balance"] != row["quantity"] or any(line["type"] == "stock.unexplained" for line in card):
            self.report_violation("card", item, f"{site}: {summary}")
        elif variance != item.undiscovered[site] - item.stolen[site]:
            self.report_violation("variance", item, f"{site}: stolen {item.stolen}, {summary}")
        else:
            self.check_closing_balances(item, site, summary)

    def read_report(self, site, end):
        if (site, end) not in self.reports:
            period = {"from": format_time(self.started_at - DAY_SECONDS), "to": format_time(end)}
            lines = self.fleet.hub.get_json("/v1/reports/period", site=site, **period)["items"]
            self.reports[site, end] = {line["item"]: line for line in lines}
        return self.reports[site, end]

    def check_closing_balances(self, item, site, summary):
        """Compares reports with the shelf between the events, unless a count is close to another event."""
        pairs = list(itertools.pairwise(item.balances))
        is_ambiguous = any(
            (first[1] or second[1]) and second[0] - first[0] < 30 * MINUTE_SECONDS
            for first, second in itertools.combinations(item.balances, 2)
        )
        if is_ambiguous or set(FEATURES) & {"clocks", "hub-clocks", "wipes"}:
            return
        for (start, _, balances), (end, _, _) in pairs:
            if end - start > 30 * MINUTE_SECONDS:
                line = self.read_report(
                    site, (start + 20 * MINUTE_SECONDS) // (5 * MINUTE_SECONDS) * 5 * MINUTE_SECONDS
                ).get(item.name, {"closing": 0})
                self.counts["reports"] += 1
                if line["closing"] != balances[site]:
                    text = (
                        f"{site} closes with {line['closing']}, not {balances[site]}, after {self.describe_time(start)}"
                    )
                    return self.report_violation("report", item, f"{text}: {summary}")

    def run_round(self, index):
        fleet, hub = self.fleet, self.fleet.hub
        items = [Item(f"item-{index}-{number}") for number in range(int(get_option("items", 300)))]
        hub.write_operations(
            [build_stock("receive", site, item.name, item.shelf[site]) for item in items for site in SITES]
        )
        fleet.connect(*self.devices, idle_seconds=0)
        self.faults = []
        self.requests.clear()
        self.reports.clear()
        self.log_fault(str({node.name: node.clock_error_seconds for node in fleet.nodes}))
        pinned_views = [self.pin_view(node, items) for node in fleet.nodes]
        self.advance_time(DAY_SECONDS)
        for _ in range(STEP_COUNT):
            self.inject_faults()
            if "corrections" in FEATURES:
                self.decide_conflicts(generator.choice(fleet.nodes), items, 0.4)
            for item in items:
                if generator.random() < int(get_option("events", 5)) / STEP_COUNT and len(item.quantities) > 4:
                    self.run_event(item)
            self.advance_time(generator.choice(STEP_SECONDS))
            pinned_views.append(self.pin_view(generator.choice(self.devices), items))
        for device in generator.sample(self.devices, len(self.devices)):
            fleet.connect(device, idle_seconds=RECONCILE_SECONDS - 2)
            self.log_fault(f"{device.name} is online")
            self.advance_time(generator.choice((MINUTE_SECONDS, HOUR_SECONDS, 5 * HOUR_SECONDS)))
        while self.tasks:
            self.advance_time(6 * HOUR_SECONDS)
        fleet.connect(*self.devices, idle_seconds=0)
        self.check_items(items, "merged")
        self.decide_conflicts(hub, items)
        fleet.connect(*self.devices, idle_seconds=RECONCILE_SECONDS)
        self.check_items(items, "reconciled")
        for item, site in itertools.product(items, SITES):
            if hub.get_stock_row(site, item.name).get("needs_recount"):
                hub.write_count(site, item.name, item.shelf[site])
                item.undiscovered[site] = 0
        self.check_items(items, "recounted")
        for node, pages in pinned_views:
            for path, page in pages.items():
                with contextlib.suppress(RequestError):
                    if (new_page := node.get_json(path)) != page:
                        changes = [pair for pair in zip(page["items"], new_page["items"]) if pair[0] != pair[1]]
                        check_condition(False, f"pinned {path} of {node.name} has changed: {changes[:2]}")
                    self.counts["pinned pages"] += 1
        print(f"round {index}: {dict(self.counts)}", flush=True)

    def pin_view(self, node, items):
        view_id = wait_until(lambda: node.call_api("POST", "/v1/views"), "a pinned view")["view_id"]
        period = urlencode(
            {"from": format_time(self.started_at + DAY_SECONDS), "to": format_time(self.fleet.read_time())}
        )
        queries = [f"{route}?" for route in ("stock", "conflicts", "conflict-groups", "losses", "handoffs")]
        queries += [f"reports/period?site=north&{period}&", "history?descending=true&writer=tablet-1&limit=200&"]
        queries += [f"stock-card?site=north&item={item.name}&" for item in generator.sample(items, 10)]
        pages = {}
        for query in queries:
            with contextlib.suppress(RequestError):
                pages[f"/v1/{query}view_id={view_id}"] = node.get_json(f"/v1/{query}view_id={view_id}")
        return node, pages


def run_test(fleet):
    run = Run(fleet)
    if "periods" in FEATURES:
        fleet.hub.call_api("PUT", "/v1/periods", {"period_entries": int(get_option("period-entries", 300))})
    for index in range(int(get_option("rounds", 2))):
        run.run_round(index)


run_clock_scenario(run_test, int(get_option("hubs", 1)))
