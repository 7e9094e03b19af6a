"""Clients that write and read throughout an upgrade, and the checks of what they recorded."""

import http.client
import itertools
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from check_mixed_cluster import TIMEOUT_SECONDS, Node

Json = dict[str, Any]
StockKey = tuple[str, str]

SITES = ["depot", "north", "south"]
# No client counts or ships these items, so their rows are sums of movements.
SUMMED_ITEMS = ["rice", "oil", "soap"]
WRITE_INTERVAL_SECONDS = 0.02
PAGE_LIMIT = 1000
# The reasons for which the precheck may refuse an operation of this workload.
PRECHECK_CODES = {
    "already_claimed",
    "already_exists",
    "concurrent_count",
    "insufficient_stock",
    "not_found",
    "not_owner",
}


def send_request(
    node: Node, route: str, body: str | None = None, key: str | None = None
) -> tuple[int, Any]:
    """Repeats a GET, or a POST of an NDJSON `body`, until its status is below 500."""
    token = (node.root / node.name / "api-token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/x-ndjson"}
    headers |= {"Idempotency-Key": key} if key else {}
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        connection = http.client.HTTPConnection(node.api, timeout=TIMEOUT_SECONDS)
        try:
            connection.request("POST" if body else "GET", f"/v1/{route}", body, headers)
            response = connection.getresponse()
            content = json.load(response)
            if response.status < 500:
                return response.status, content
        except (OSError, http.client.HTTPException) as error:
            content = error
        finally:
            connection.close()
        if time.monotonic() > deadline:
            raise TimeoutError(f"{node.name} failed {route} for {TIMEOUT_SECONDS} s: {content}")
        time.sleep(0.1)


def iterate_items(node: Node, route: str) -> Iterator[Json]:
    """Yields the confirmed items of every page of `route`, which ends with `?` or `&`."""
    cursor = ""
    while True:
        status, page = send_request(node, f"{route}view=confirmed&limit={PAGE_LIMIT}{cursor}")
        assert status == 200, f"{node.name}: {route}: {page}"
        yield from page["items"]
        if page["next"] is None:
            return
        cursor = f"&after={page['next']}"


def read_stock(node: Node) -> Counter[StockKey]:
    """Returns the confirmed balances, which are negative during a shortfall."""
    rows = iterate_items(node, "stock?")
    return Counter(
        {(row["site"], row["item"]): row["quantity"] - row.get("shortfall", 0) for row in rows}
    )


def generate_operations(node_name: str) -> Iterator[Json]:
    """Yields operations that every release has, on rows that all nodes contend for."""
    generator = random.Random(node_name)
    for index in itertools.count():
        site, other_site = generator.sample(SITES, 2)
        item, quantity = generator.choice(SUMMED_ITEMS), generator.randint(1, 20)
        goods, route = {"item": item, "quantity": quantity}, {"from": site, "to": other_site}
        name, tents = f"{node_name}-{index}", {"item": "tent", "quantity": 2}
        task = {"task": f"task-{generator.randrange(index + 1)}"}
        yield {"type": "stock.receive", "site": site} | goods
        yield {"type": "stock.move"} | route | goods
        yield {"type": "stock.issue", "site": other_site} | goods
        yield {"type": "stock.issue", "site": site, "item": item, "quantity": 1}
        yield {"type": "kv.transact", "conditions": [], "mutations": [{"key": "total", "add": 1}]}
        yield {"type": "stock.receive", "site": site, "item": "tent", "quantity": 5}
        yield {"type": "handoff.offer", "handoff": name} | route | tents
        yield {"type": "stock.reserve", "reservation": name, "site": site} | tents
        yield {"type": "task.create", "site": site, "title": "Unload"} | task
        yield {"type": generator.choice(["task.claim", "task.complete"])} | task
        yield {"type": generator.choice(["handoff.accept", "handoff.cancel"]), "handoff": name}
        yield {"type": "stock.issue", "site": site, "reservation": name} | tents
        if generator.random() < 0.1:
            yield {"type": "stock.count", "site": site, "item": "tent", "counted": 500}


def sum_movements(operations: Iterable[Json]) -> Counter[StockKey]:
    balances: Counter[StockKey] = Counter()
    for operation in operations:
        if operation.get("item") in SUMMED_ITEMS:
            source = operation["site"] if operation["type"] == "stock.issue" else None
            target = operation["site"] if operation["type"] == "stock.receive" else None
            for site, sign in [
                (operation.get("from", source), -1),
                (operation.get("to", target), 1),
            ]:
                if site:
                    balances[site, operation["item"]] += sign * operation["quantity"]
    return balances


class Workload:
    """Records each saved operation, and each confirmed entry that any node has shown."""

    def __init__(self) -> None:
        self.saved_operations: dict[str, Json] = {}
        self.confirmed_entries: dict[int, tuple[str, str, str | None]] = {}
        self.last_requests: dict[str, tuple[str, str, list[str]]] = {}
        self.request_numbers = itertools.count()
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(32)
        self.futures: list[Any] = []

    def write_operations(self, node: Node, operations: list[Json]) -> list[str]:
        """Returns the ids of the saved `operations`, or none if the precheck refused them."""
        key = f"request-{next(self.request_numbers)}"
        operations = [operation | {"note": key} for operation in operations]
        body = "\n".join(map(json.dumps, operations))
        status, content = send_request(node, "operations", body, key)
        assert status in (200, 409), f"{node.name}: {status}: {content}"
        if status == 409:
            assert content["error"]["code"] in PRECHECK_CODES, f"{node.name}: {content}"
            return []
        entry_ids = [receipt["id"] for receipt in content["items"]]
        self.saved_operations.update(zip(entry_ids, operations, strict=True))
        self.last_requests[node.name] = (body, key, entry_ids)
        return entry_ids

    def record_confirmed_entries(self, items: Iterable[Json]) -> None:
        for item in items:
            entry = (item["id"], item["outcome"], item.get("reason"))
            expected = self.confirmed_entries.setdefault(item["position"], entry)
            assert entry == expected, f"position {item['position']} was {expected}, and is {entry}"

    def run_writer(self, node: Node) -> None:
        operations = generate_operations(node.name)
        while not self.stop_event.wait(WRITE_INTERVAL_SECONDS):
            self.write_operations(node, [next(operations)])

    def run_reader(self, node: Node) -> None:
        """Reads the end of the confirmed history, whose length must never decrease."""
        length = 0
        while not self.stop_event.wait(0.2):
            route = f"history?view=confirmed&limit={PAGE_LIMIT}&from={max(length - 100, 0)}"
            status, page = send_request(node, route)
            if status == 410:
                page = send_request(node, "kv?view=confirmed")[1] | {"items": []}
            assert page["confirmed_length"] >= length, f"{node.name} had confirmed {length}: {page}"
            length = page["confirmed_length"]
            self.record_confirmed_entries(page["items"])

    def start_clients(self, nodes: list[Node]) -> None:
        for node, function in itertools.product(nodes, [self.run_writer, self.run_reader]):
            self.futures.append(self.executor.submit(function, node))

    def stop_clients(self) -> None:
        """Raises the exception of any client that has failed."""
        self.stop_event.set()
        for future in self.futures:
            future.result()

    def check_retry(self, node: Node) -> None:
        """Repeats the last saved request of `node`, which must return the same entries."""
        body, key, expected_ids = self.last_requests[node.name]
        status, content = send_request(node, "operations", body, key)
        assert status == 200 and [item["id"] for item in content["items"]] == expected_ids, content

    def check_history(self, hub: Node) -> None:
        """Compares the final history, stock, counter and conflicts of `hub` with the record."""
        history = list(iterate_items(hub, "history?"))
        assert len(history) > max(self.confirmed_entries)
        self.record_confirmed_entries(history)
        # Entries that a node writes by itself have no note.
        items = [item for item in history if "note" in (item.get("operation") or {})]
        assert Counter(item["id"] for item in items) == Counter(self.saved_operations.keys())
        for item in items:
            operation = self.saved_operations[item["id"]]
            assert all(item["operation"].get(name, []) == operation[name] for name in operation), (
                item
            )

        applied = [item["operation"] for item in items if item["outcome"] == "applied"]
        corrected_ids = {op["id"] for op in applied if op["type"] == "conflict.correct"}
        corrected = [self.saved_operations[entry_id] for entry_id in corrected_ids]
        stock = read_stock(hub)
        for key, expected in sum_movements(applied + corrected).items():
            assert stock[key] == expected, f"{key} has {stock[key]}; expected {expected}"
        expected = sum(operation["type"] == "kv.transact" for operation in applied)
        assert send_request(hub, "kv/total?view=confirmed")[1]["value"] == expected

        conflict_ids = {conflict["id"] for conflict in iterate_items(hub, "conflicts?")}
        rejected_ids = {item["id"] for item in items if item["outcome"] == "rejected"}
        assert conflict_ids == rejected_ids - corrected_ids, conflict_ids ^ rejected_ids
