"""Clerks who move goods on simulated physical shelves and record that, and auditors who read stock, cards and reports."""

import asyncio
import collections
import datetime
import random
import time
from urllib.parse import quote

from fault_tests.promise_check.record_escrow import Stores
from fault_tests.promise_check.record_load import (
    Connection,
    get_time,
    retry_after_losses,
    shorten_id,
    sleep_while_running,
    write_until_answered,
)

ALL_TIMES = "from=2000-01-01T00:00:00Z&to=2100-01-01T00:00:00Z"


def list_camps(cluster):
    return sorted({node.site for node in cluster.devices})


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def choose_item(options):
    """Items named `counted…` are counted, and items named `plain…` never are. Low numbers are the most frequent."""
    return f"{random.choice(('counted', 'counted', 'plain'))}{int(options.item_count * random.random() ** 2.5)}"


class Warehouse:
    """The physical state. Each `step` record has the shelves' state after one action, and the key of the request that reports it."""

    def __init__(self, recorder):
        self.recorder, self.cluster, self.sites = recorder, recorder.cluster, list_camps(recorder.cluster)
        self.quantities, self.pending_counts, self.wrong_counts = (
            collections.Counter(),
            collections.Counter(),
            collections.Counter(),
        )
        (
            self.counted_shelves,
            self.trips,
            self.mistakes,
            self.late_records,
            self.reversals,
            self.phantom_keys,
            self.step_count,
        ) = set(), [], [], [], [], set(), 0

    def get_clock_text(self):
        return format_time(time.time() + self.recorder.shared["advance_seconds"].value)

    def save_step(self, action, key, node, shelves, **fields):
        self.step_count += 1
        self.recorder.save_record(
            "step",
            {"end": get_time()},
            action=action,
            key=key,
            writer=node.name,
            number=self.step_count,
            shelves=[[*shelf, self.quantities[shelf], self.wrong_counts[shelf]] for shelf in shelves],
            **fields,
        )

    async def send_operation(self, connection, key, operation, shelves, query):
        """No shelf is counted while a request for it is pending, so the request's retries have no physical meaning."""
        self.pending_counts.update(shelves)
        result = await write_until_answered(self.recorder, connection, [operation], query, key)
        self.pending_counts.subtract(shelves)
        return result

    async def record_movement(self, connection, operation, changes, mistake=None, is_late=False, **fields):
        """Moves the goods by `changes`, and records `operation`. `mistake` is the amendment or reversal that it will need."""
        key, shelves = self.recorder.generate_key(), list(changes)
        self.quantities.update(changes)
        self.wrong_counts.update(shelves * bool(mistake))
        if mistake and mistake["type"] == "entry.reverse":
            self.phantom_keys.add(key)
        self.save_step(
            operation["type"],
            key,
            connection.node,
            shelves,
            changes=list(changes.values()),
            is_late=is_late,
            mistake=mistake and mistake["type"],
            **fields,
        )
        if is_late:
            return self.late_records.append(
                (connection.node, key, operation | {"occurred_at": self.get_clock_text()}, shelves)
            )
        if random.random() < 0.5:
            operation = operation | {"before_count": []}
        if random.random() < 0.15:
            operation = {"type": "batch", "operations": [operation]}
        status, receipt = await self.send_operation(connection, key, operation, shelves, "?precheck=false")
        if status == 200 and mistake and not receipt["reason"]:
            self.mistakes.append(
                (
                    get_time() + random.choice((0, 0, 1, 5, 20, 60, 120)),
                    connection.node,
                    key,
                    mistake | {"id": receipt["id"]},
                    shelves,
                )
            )

    async def move_goods(self, connection, site):
        item, quantity, draw = choose_item(self.recorder.options), random.randint(1, 30), random.random()
        shelf, destination = (site, item), random.choice([other for other in self.sites if other != site])
        if self.counted_shelves & {shelf, (destination, item)}:
            return
        if draw < 0.3 or self.quantities[shelf] < quantity:
            quantity *= 3
            operation, changes = {"type": "stock.receive", "site": site}, {shelf: quantity}
        elif draw < 0.75:
            operation, changes = {"type": "stock.issue", "site": site, "completed": True}, {shelf: -quantity}
        elif draw < 0.85:
            operation, changes = (
                {"type": "stock.move", "from": site, "to": destination, "completed": True},
                {shelf: -quantity, (destination, item): quantity},
            )
        else:
            if (
                not (code := (await connection.send_request("POST", "/v1/shipment-codes"))[1])
                or self.quantities[shelf] < quantity
                or shelf in self.counted_shelves
            ):
                return
            route = {"shipment": code["shipment"], "from": site, "to": destination}
            self.trips.append((route, item, quantity))
            return await self.record_movement(
                connection,
                {
                    "type": "shipment.dispatch",
                    **route,
                    "completed": True,
                    "lines": [{"item": item, "quantity": quantity}],
                },
                {shelf: -quantity},
                shipment=route,
            )
        operation, draw = operation | {"item": item, "quantity": quantity}, random.random()
        if draw < 0.14 and random.random() < 0.3:  # A mistaken claim may become a conflict before its decision.
            operation.pop("completed", None)
        if draw < 0.08:
            await self.record_movement(
                connection,
                operation | {"quantity": quantity + random.choice((1, 10, 100))},
                changes,
                {"type": "entry.amend", "item": item, "quantity": quantity},
            )
        elif draw < 0.14:
            await self.record_movement(connection, operation, dict.fromkeys(changes, 0), {"type": "entry.reverse"})
        elif draw < 0.16:  # An amendment that is a mistake too, and then the reversal of the entry.
            await self.record_movement(
                connection,
                operation,
                dict.fromkeys(changes, 0),
                {"type": "entry.reverse", "earlier_amendment": {"item": item, "quantity": quantity // 2}},
            )
        elif draw < 0.35 and operation.pop("completed", None):
            await self.claim_goods(connection, operation, changes)
        else:
            await self.record_movement(
                connection, operation, changes, is_late=draw > 0.93 and not self.recorder.shared["is_advancing"].value
            )

    async def claim_goods(self, connection, operation, changes):
        """The goods move unless the precheck refuses the claim. They are set aside meanwhile."""
        key, shelves = self.recorder.generate_key(), list(changes)
        self.quantities.update(changes)
        self.save_step(
            "claim",
            key,
            connection.node,
            shelves,
            changes=list(changes.values()),
            is_late=False,
            mistake=None,
            type=operation["type"],
        )
        if 400 <= (await self.send_operation(connection, key, operation, shelves, ""))[0] < 500:
            retry_key = self.recorder.generate_key()
            self.recorder.save_record("replacement", {"end": get_time()}, key=key, new_key=retry_key)
            await self.send_operation(
                connection, retry_key, operation | {"completed": True}, shelves, "?precheck=false"
            )

    async def receive_shipment(self, connection, site):
        trip = next(
            (trip for trip in self.trips if trip[0]["to"] == site and (site, trip[1]) not in self.counted_shelves), None
        )
        if trip:
            self.trips.remove(trip)
            route, item, expected = trip
            quantity = expected - random.choice((0, 0, 1, expected // 2))
            await self.record_movement(
                connection,
                {
                    "type": "shipment.receive",
                    **route,
                    "site": site,
                    "lines": [{"item": item, "expected": expected, "quantity": quantity}],
                },
                {(site, item): quantity},
                shipment=route,
                loss=expected - quantity,
            )

    async def count_shelf(self, connection, site):
        shelf = site, choose_item(self.recorder.options).replace("plain", "counted")
        if self.pending_counts[shelf] or shelf in self.counted_shelves:
            return
        self.counted_shelves.add(shelf)
        page = (await connection.send_request("GET", f"/v1/stock?site={site}&item={shelf[1]}&instances=true"))[1]
        if page and page["items"]:
            key, theft = self.recorder.generate_key(), min(self.quantities[shelf], random.choice((0, 0, 0, 2)))
            self.quantities[shelf] -= theft
            self.save_step("stock.count", key, connection.node, [shelf], changes=[-theft])
            operation = {
                "type": "stock.count",
                "site": site,
                "item": shelf[1],
                "counted": self.quantities[shelf],
                "instance": page["items"][0]["instance"],
            }
            await write_until_answered(self.recorder, connection, [operation], "?precheck=false", key)
        self.counted_shelves.remove(shelf)

    async def fix_mistake(self, connection, is_final=False):
        """The entry's writer or a hub amends or reverses it. A refused decision is tried again later."""
        node = connection.node
        mistake = next(
            (
                mistake
                for mistake in self.mistakes
                if (
                    is_final
                    or mistake[0] <= get_time()
                    and (mistake[1] is node or node.is_hub and random.random() < 0.1)
                )
                and not self.counted_shelves.intersection(mistake[4])
            ),
            None,
        )
        if not mistake:
            return
        self.mistakes.remove(mistake)
        _, writer, target_key, operation, shelves = mistake
        key, amendment = self.recorder.generate_key(), operation.get("earlier_amendment")
        status, _ = await self.send_operation(
            connection,
            key,
            {"type": "entry.amend", "id": operation["id"], **amendment} if amendment else operation,
            shelves,
            "",
        )
        if status == 200:
            self.wrong_counts.subtract(shelves * (not amendment))
            self.save_step(
                "entry.amend" if amendment else operation["type"],
                key,
                node,
                shelves,
                target_key=target_key,
                changes=[0] * len(shelves),
            )
        if status == 200 and operation["type"] == "entry.reverse" and not amendment and random.random() < 0.3:
            self.reversals.append((get_time() + random.choice((0, 10, 100)), node, target_key, operation, shelves))
        if amendment and status == 200:
            self.mistakes.append(
                (
                    get_time() + random.choice((0, 5, 60)),
                    writer,
                    target_key,
                    {"type": "entry.reverse", "id": operation["id"]},
                    shelves,
                )
            )
        elif 400 <= status < 500 and not is_final:
            self.mistakes.append((get_time() + 15, *mistake[1:]))
        elif status != 200:
            self.recorder.save_record(
                "unfixed", {"end": get_time()}, key=key, target_key=target_key, shelves=shelves, response_status=status
            )

    async def repeat_reversal(self, connection):
        """Reverses an entry again, on the node that has reversed it. That must change nothing."""
        reversal = next(
            (
                item
                for item in self.reversals
                if item[0] <= get_time()
                and item[1] is connection.node
                and not self.counted_shelves.intersection(item[4])
            ),
            None,
        )
        if reversal:
            self.reversals.remove(reversal)
            (_, node, target_key, operation, shelves), key = reversal, self.recorder.generate_key()
            if (await self.send_operation(connection, key, operation, shelves, ""))[0] == 200:
                self.save_step(
                    "repeated reversal", key, node, shelves, target_key=target_key, changes=[0] * len(shelves)
                )

    async def enter_late_record(self, connection):
        await self.repeat_reversal(connection)
        record = next(
            (
                record
                for record in self.late_records
                if record[0] is connection.node and not self.counted_shelves.intersection(record[3])
            ),
            None,
        )
        if record:
            self.late_records.remove(record)
            await self.send_operation(connection, *record[1:], "?precheck=false")

    async def decide_conflicts(self, connection, site, limit=2):
        """Corrects conflicts whose goods moved. The writer of a mistaken entry reverses it by itself."""
        page = (await connection.send_request("GET", f"/v1/conflicts?site={site}&limit=10000"))[1]
        conflicts = (
            [
                item
                for item in page["items"]
                if item["operation"].get("note", "").rpartition("/")[0] not in self.phantom_keys
            ]
            if page
            else []
        )
        for conflict in random.sample(conflicts, min(limit, len(conflicts))):
            if random.random() < 0.3:
                key = self.recorder.generate_key()
                record, body = await connection.send_request(
                    "POST", f"/v1/conflict-groups/{conflict['id']}/correct", b"", f"Idempotency-Key: {key}\r\n"
                )
                self.recorder.save_record(
                    "group", record, receipts=body and [shorten_id(item["id"]) for item in body["items"]]
                )
                if body:
                    continue
            await write_until_answered(
                self.recorder,
                connection,
                [{"type": "conflict.correct", "id": conflict["id"]}],
                "",
                self.recorder.generate_key(),
            )

    async def run_clerk(self, node):
        connection = Connection(node)
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, min(2, random.expovariate(self.recorder.options.clerk_rate)))
            site, draw = (
                random.choice(self.sites) if node.is_hub or random.random() < 0.1 else node.site,
                random.random(),
            )
            if not self.recorder.is_running():
                return
            await (
                self.move_goods(connection, site)
                if draw < 0.55
                else self.count_shelf(connection, site)
                if draw < 0.7
                else self.receive_shipment(connection, site)
                if draw < 0.8
                else self.fix_mistake(connection)
                if draw < 0.93
                else self.enter_late_record(connection)
                if draw < 0.97
                else self.decide_conflicts(connection, site)
            )

    async def finish_records(self):
        """Enters the remaining records, amendments and corrections on one hub."""
        connection = Connection(self.cluster.hubs[0])
        for _, key, operation, shelves in self.late_records:
            await self.send_operation(connection, key, operation, shelves, "?precheck=false")
        while self.mistakes:
            await self.fix_mistake(connection, True)
        for site in self.sites:
            await self.decide_conflicts(connection, site, 10000)


def list_clerk_tasks(recorder):
    """A replaced device abandons its pending request, so it has no clerk who must record each movement."""
    recorder.warehouse, recorder.stores, cluster = Warehouse(recorder), Stores(recorder), recorder.cluster
    tasks = [recorder.warehouse.run_clerk(node) for node in cluster.nodes if node not in cluster.replaceable_devices]
    return tasks + recorder.stores.list_tasks() + [retry_after_losses(recorder, node) for node in cluster.nodes]


async def read_all_pages(recorder, connection, path, limit):
    items, cursor = [], ""
    while cursor is not None:
        record, page = await connection.send_request("GET", f"/v1/{path}&limit={limit}{cursor}", timeout=20)
        if not page:
            return recorder.save_record("audit_error", record, path="/v1/" + path)
        items, cursor = (
            items + page["items"],
            None if page["next"] is None else "&after=" + quote(page["next"], safe=""),
        )
    return items


def choose_times(recorder):
    """Returns the bounds of a report within the simulated time so far."""
    now, advance = time.time(), recorder.shared["advance_seconds"].value
    return sorted(
        format_time(now - random.choice((0, 1, 5, 60, 5000)) + random.randrange(0, advance + 1, 10800) + offset)
        for offset in (0, 0.5 * 10800)
    )


async def audit_site(recorder, node, site, view, items, times):
    """Reads the stock, conflicts, transit, losses and report of `site`, and the cards and recalls of `items`, from one pinned view."""
    connection = Connection(node)
    record, pin = await connection.send_request("POST", f"/v1/views?view={view}", timeout=20)
    if pin:
        read_list = lambda path, limit=10000: read_all_pages(
            recorder, connection, f"{path}&view_id={pin['view_id']}", limit
        )
        result = {
            route: await read_list(f"{route}?site={site}") for route in ("stock", "conflicts", "losses", "handoffs")
        }
        result["early_receipts"] = await read_all_pages(
            recorder, connection, f"early-receipts?view_id={pin['view_id']}", 10000
        )
        result["conflicts"] = result["conflicts"] and [
            [shorten_id(item["id"]), item["goods"]] for item in result["conflicts"]
        ]
        for row in result["stock"] or ():
            row["recount_reasons"] = [reason["code"] for reason in row.get("recount_reasons", ())]
        result["report"] = (
            await read_list(f"reports/period?site={site}&{ALL_TIMES}", random.choice((17, 10000))) if items else None
        )
        result["cards"], result["recalls"], result["times"] = {}, {}, times
        result["partial_report"] = (
            await read_list(f"reports/period?site={site}&from={times[0]}&to={times[1]}") if items else None
        )
        for item in items:
            result["cards"][item] = await read_list(f"stock-card?site={site}&item={item}", random.choice((25, 10000)))
            if item.startswith("plain") and (
                recall := (
                    await connection.send_request(
                        "GET", f"/v1/reports/recall?item={item}&lot=&view_id={pin['view_id']}", timeout=20
                    )
                )[1]
            ):
                result["recalls"][item] = [
                    recall["has_all_outflows"],
                    [
                        [line["site"], shorten_id(line["id"]), line["change"], line["status"]]
                        for line in recall["outflows"]
                    ],
                ]
        digest_record, digest = await connection.send_request("GET", f"/v1/digest?view_id={pin['view_id']}", timeout=20)
        await connection.send_request("DELETE", f"/v1/views/{pin['view_id']}", timeout=5)
        if digest:
            recorder.save_record(
                "audit",
                digest_record,
                start=record["start"],
                site=site,
                view=view,
                heads_hash=digest["heads_hash"][:16],
                result=result,
            )
    connection.close_socket()


async def run_auditor(recorder):
    """Audits one site on a hub, on one of its devices and on any node at the same time."""
    cluster = recorder.cluster
    while recorder.is_running():
        await asyncio.sleep(random.uniform(0.3, 1.5))
        site, view = random.choice(list_camps(cluster)), random.choice(("confirmed", "confirmed", "latest"))
        nodes = (
            random.choice(cluster.hubs),
            random.choice([node for node in cluster.devices if node.site == site]),
            random.choice(cluster.nodes),
        )
        items = {choose_item(recorder.options) for _ in range(random.choice((0, 2)))}
        times = choose_times(recorder)
        await asyncio.gather(*(audit_site(recorder, node, site, view, items, times) for node in nodes))


def list_auditor_tasks(recorder):
    return [run_auditor(recorder) for _ in range(2)]


async def audit_final_state(recorder):
    """Audits every card on a hub, and a sample on one device of each site."""
    cluster = recorder.cluster
    items = [f"{prefix}{index}" for prefix in ("counted", "plain") for index in range(recorder.options.item_count)]
    await asyncio.gather(
        *(
            audit_site(recorder, node, site, "confirmed", items if node.is_hub else items[::7], choose_times(recorder))
            for site in list_camps(cluster)
            for node in (
                random.choice(cluster.hubs),
                random.choice([node for node in cluster.devices if node.site == site]),
            )
        )
    )
