"""Runs clients and faults against a cluster, and records every request, response, event and fault."""

import asyncio
import collections
import concurrent.futures
import contextlib
import hashlib
import json
import multiprocessing
import os
import random
import re
import select
import shutil
import signal
import subprocess
import time
import traceback
import zlib
from urllib.parse import quote, urlencode

from fault_tests.harness.cluster import Cluster, ClusterNode, list_items_or_error
from fault_tests.harness.signing import generate_public_key

encode_canonical = json.JSONEncoder(sort_keys=True, separators=(",", ":")).encode
encode_compact = json.JSONEncoder(separators=(",", ":")).encode
PAGE_SIZE = 5000
LIST_PATHS = (
    "stock",
    "sites",
    "reservations",
    "handoffs",
    "early-receipts",
    "losses",
    "tasks",
    "kv",
    "conflicts",
    "members",
    "site-rights",
    "stock-card?site=depot&item=vaccine",
    "stock-card?site=annex0&item=nets",
    "stock?view=confirmed",
    "stock?instances=true",
    "stock?needs_recount=true",
    "tasks?instances=true",
    "handoffs?instances=true",
    "reservations?instances=true",
    "conflicts?view=confirmed",
    "conflicts?site=clinic",
    "conflict-groups?instances=true",
)
PINNED_LIST_PATHS = (
    "stock?instances=true",
    "tasks?instances=true",
    "handoffs?instances=true",
    "reservations?instances=true",
    "early-receipts?",
    "losses?",
    "conflicts?",
    "kv?prefix=hot/",
)
GROUP_COUNT = 300
HOT_OPERATION_KINDS = [kind for kind in range(20) if kind not in (10, 11)]


class Recorder:
    """The state of one client process."""

    def __init__(self, cluster, options, shared):
        self.cluster, self.options, self.shared = cluster, options, shared
        self.output, self.key_count = (cluster.root / f"record-{os.getpid()}.jsonl").open("a"), 0
        self.known_ids, self.saved_writes = collections.defaultdict(list), collections.defaultdict(list)
        self.issued_keys = {}

    def is_running(self):
        return not self.shared["is_stopping"].value

    def save_record(self, kind, record, **fields):
        confirmed_length = (record.get("lengths") or [0])[0] or 0
        self.shared["confirmed_length"].value = max(self.shared["confirmed_length"].value, confirmed_length)
        self.output.write(encode_compact({"kind": kind, **record, **fields}) + "\n")

    def count_replacements(self, node):
        return self.shared["key_counts"][self.cluster.nodes.index(node)]

    def generate_key(self):
        self.key_count += 1
        return f"{os.getpid():x}.{self.key_count:x}"


def get_time():
    return round(time.monotonic(), 5)


def shorten_id(entry_id):
    return entry_id[:10] + entry_id[32:]


class Connection:
    """One keep-alive HTTP/1.1 connection. It never retries a request."""

    def __init__(self, node):
        self.node, self.writer = node, None

    def close_socket(self):
        if self.writer:
            self.writer.transport.abort()
        self.writer = None

    def is_reusable(self):
        """Asks the kernel, because a busy event loop can lag seconds behind the exit of the node's earlier process."""
        if self.writer is None or self.writer.is_closing() or self.reader.at_eof():
            return False
        poller = select.poll()
        poller.register(self.writer.get_extra_info("socket"), select.POLLRDHUP)
        return not poller.poll(0)

    async def write_requests(self, requests):
        if not self.is_reusable():
            self.close_socket()
            self.reader, self.writer = await asyncio.open_connection(self.node.host, self.node.api_port, limit=1 << 24)
        self.writer.write(
            b"".join(
                f"{method} {path} HTTP/1.1\r\nHost: {self.node.host}:{self.node.api_port}\r\nAuthorization: Bearer {self.node.token}\r\n"
                f"Content-Length: {len(body)}\r\n{headers}\r\n".encode()
                + body
                for method, path, body, headers in requests
            )
        )

    async def read_head(self):
        lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        return int(lines[0].split()[1]), dict(line.lower().split(": ", 1) for line in lines[1:] if line)

    async def read_chunk(self):
        return (await self.reader.readexactly(int(await self.reader.readuntil(b"\r\n"), 16) + 2))[:-2]

    async def read_response(self, start):
        status, fields = await self.read_head()
        if "content-length" in fields:
            content = await self.reader.readexactly(int(fields["content-length"]))
        else:
            content = b""
            while chunk := await self.read_chunk():
                content += chunk
        record, parsed = (
            {"node": self.node.name, "start": start, "end": get_time(), "status": status},
            json.loads(content),
        )
        if status >= 400:
            return record | {"error": parsed["error"], "retry_after": fields.get("retry-after")}, None
        if "kumo-confirmed-length" in fields:
            record["header"] = [int(fields["kumo-confirmed-length"]), int(fields["kumo-length"])]
        if parsed.get("confirmed_length") is not None:
            record["lengths"] = [parsed["confirmed_length"], parsed["length"]]
        if "idempotent-replayed" in fields:
            record["replayed"] = True
        return record, parsed

    async def send_pipeline(self, requests, timeout=75):
        """Returns one (record, parsed body) per request. The status is 0 after a transport error or `timeout`."""
        start, results = get_time(), []
        try:
            async with asyncio.timeout(timeout):
                await self.write_requests(requests)
                for _ in requests:
                    results.append(await self.read_response(start))
        except (OSError, asyncio.IncompleteReadError) as error:
            self.close_socket()
            failure = {
                "node": self.node.name,
                "start": start,
                "end": get_time(),
                "status": 0,
                "error": {"code": type(error).__name__},
            }
            results += [(failure, None)] * (len(requests) - len(results))
        return results

    async def send_request(self, method, path, body=b"", headers="", timeout=75):
        return (await self.send_pipeline([(method, path, body, headers)], timeout))[0]


def generate_hot_operation():
    choose = random.choice
    site, destination = random.sample(("depot", "clinic"), 2)
    item = "vaccine" if random.random() < 0.02 else choose(("insulin", "insulin", "insulin", "rice"))
    stock, name = {"item": item, "quantity": random.randint(1, 5)}, f"hot{random.randrange(4)}"
    if item == "vaccine":
        stock["lot"] = choose("AB")
    match random.choice(HOT_OPERATION_KINDS):
        case 0 | 1:
            return {"type": "stock.receive", "site": site, **stock}
        case 2 | 3 | 4:
            return {"type": "stock.issue", "site": site, **stock}
        case 5:
            return {"type": "stock.move", "from": site, "to": destination, **stock}
        case 6:
            return {"type": "task.create", "task": name, "site": site, "title": "t"}
        case 7:
            return {"type": "task.claim", "task": name}
        case 8:
            return {"type": choose(("task.release", "task.complete")), "task": name}
        case 9:
            return {
                "type": "stock.issue",
                "site": site,
                "item": "rice",
                "quantity": stock["quantity"],
                "completed": True,
            }
        case 12:
            return {"type": "kv.put", "key": f"hot/{name}", "value": random.randrange(3)}
        case 13:
            return {"type": "kv.transact", "conditions": [], "mutations": [{"key": "hot/counter", "add": 1}]}
        case 14:
            return {
                "type": "kv.transact",
                "conditions": [choose(({"key": f"hot/{name}", "equals": 1}, {"key": f"hot/{name}", "absent": True}))],
                "mutations": [{"key": f"hot/{name}", "put": 2}, {"key": "hot/swaps", "add": 1}],
            }
        case 15:
            return {"type": "kv.delete", "key": f"hot/{name}"}
        case 16:
            return {"type": "stock.adjust", "site": site, "item": "rice", "delta": choose((-3, -1, 2))}
        case 17:
            return {"type": "task.handoff", "task": name, "to": f"device-000{random.randrange(6)}"}
        case _:
            return {
                "type": "batch",
                "operations": [
                    {"type": "stock.receive", "site": site, **stock},
                    {"type": "stock.issue", "site": destination, **stock},
                ],
            }


def generate_annex_operation():
    """Operations on the `annex` sites. The checker has no model of them, and only compares nodes."""
    site, destination = random.sample(("annex0", "annex1"), 2)
    stock, name = {"item": "nets", "quantity": random.randint(1, 9)}, f"annex{random.randrange(30)}"
    return random.choice(
        (
            {"type": "stock.receive", "site": site, **stock},
            {"type": "stock.issue", "site": site, **stock},
            {"type": "stock.issue", "site": site, **stock},
            {"type": "stock.move", "from": site, "to": destination, **stock},
            {"type": "stock.count", "site": site, "item": "nets", "counted": random.randrange(20)},
            {"type": "handoff.offer", "handoff": name, "from": site, "to": destination, **stock},
            {"type": "handoff.cancel", "handoff": name},
            {"type": "handoff.accept", "handoff": name, "from": site, "to": destination, **stock},
            {"type": "handoff.accept", "handoff": name},
        )
    )


def generate_bulk_operation(value_size):
    draw, group = random.random(), random.randrange(GROUP_COUNT) if random.random() < 0.5 else random.randrange(5)
    if draw < 0.08:
        return generate_hot_operation()
    if draw < 0.55:
        return {
            "type": "stock.receive" if draw < 0.35 else "stock.issue",
            "site": f"site{group}",
            "item": f"item{random.randrange(20)}",
            "quantity": random.randint(1, 3),
        }
    key = f"group{group}/{random.randrange(30)}"
    if draw < 0.9:
        return {"type": "kv.put", "key": key, "value": random.randbytes(random.randrange(value_size)).hex()}
    return {"type": "kv.delete", "key": key}


def generate_large_operations():
    """Returns the operations of one request that is near a documented size limit. Most values compress well."""

    def generate_put(size):
        value = (
            random.randbytes(size // 2).hex()
            if random.random() < 0.03
            else (random.randbytes(period := random.choice((1, 4, 50))).hex() * (size // period))[:size]
        )
        return {"type": "kv.put", "key": f"large/{random.randrange(300)}", "value": value}

    match random.randrange(6):
        case 0:
            return [generate_put(65534) for _ in range(random.choice((1, 17, 100, 250)))]
        case 1:
            return [
                {"type": "batch", "operations": [generate_put(65000) for _ in range(14)]}
                for _ in range(random.choice((1, 2, 7, 18)))
            ]
        case 2:
            return [
                {
                    "type": "batch",
                    "operations": [generate_put(64000) for _ in range(14)]
                    + [{"type": "stock.issue", "site": "depot", "item": "insulin", "quantity": 1}],
                }
                for _ in range(random.choice((1, 3)))
            ]
        case 3:
            return [
                {
                    "type": "batch",
                    "operations": [
                        {
                            "type": "stock.receive",
                            "site": f"site{random.randrange(GROUP_COUNT)}",
                            "item": f"item{random.randrange(20)}",
                            "quantity": 1,
                        }
                        for _ in range(1000)
                    ],
                }
                for _ in range(random.choice((1, 20)))
            ]
        case 4:
            return [generate_put(random.choice((10, 1000, 1600))) for _ in range(random.choice((500, 10000)))]
        case 5:
            return [generate_put(60000) if random.random() < 0.01 else generate_bulk_operation(12) for _ in range(2000)]


async def run_large_writer(recorder, bytes_per_second):
    while recorder.is_running():
        operations, connection = generate_large_operations(), Connection(random.choice(recorder.cluster.nodes))
        await write_until_answered(recorder, connection, operations, "?precheck=false")
        connection.close_socket()
        await sleep_while_running(recorder, len(encode_compact(operations)) / bytes_per_second)


def generate_operation():
    draw = random.random()
    return (
        generate_hot_operation()
        if draw < 0.7
        else generate_annex_operation()
        if draw < 0.85
        else generate_bulk_operation(400)
    )


def compact_receipt(receipt):
    return [
        shorten_id(receipt["id"]),
        receipt["position"],
        receipt["status"] == "confirmed",
        receipt["reason"],
        receipt["guaranteed"],
    ]


def compact_items(items):
    return [[item["position"], shorten_id(item["id"]), item["reason"]] for item in items]


async def send_write(recorder, connection, key, lines, query, role, timeout=75):
    is_ndjson = len(lines) > 1
    headers = f"Content-Type: application/{'x-ndjson' if is_ndjson else 'json'}\r\n" + (
        "" if role == "keyless" else f"Idempotency-Key: {recorder.issued_keys.get(key, key)}\r\n"
    )
    record, parsed = await connection.send_request(
        "POST", "/v1/operations" + query, random.choice((b"\n", b"\r\n", b"\n\n")).join(lines), headers, timeout
    )
    recorder.save_record(
        "write",
        record,
        key=key,
        query=query,
        role=role,
        timeout=timeout,
        line_count=len(lines),
        is_issued=key in recorder.issued_keys,
        receipts=parsed and [compact_receipt(item) for item in (parsed["items"] if is_ndjson else [parsed])],
        checksums=[zlib.crc32(line) for line in lines] if role in ("first", "keyless", "invalid") else None,
    )
    if parsed and role != "mismatch":
        recorder.known_ids[connection.node.name].append(
            random.choice(parsed["items"])["id"] if is_ndjson else parsed["id"]
        )
    return record["status"], parsed


def encode_lines(key, operations):
    return [
        encode_canonical(operation | {"note": f"{key}/{index}"}).encode() for index, operation in enumerate(operations)
    ]


async def write_until_answered(recorder, connection, operations, query, key=None, is_repeatable=True):
    """Sends one request, and retries it. With a `key`, it always has an idempotency key, and retries until it has a definite answer."""
    is_persistent, key, role = key is not None, key or recorder.generate_key(), "first"
    replacement_count = recorder.count_replacements(connection.node)
    lines, draw = encode_lines(key, operations), random.uniform(0.1 * is_persistent, 1)
    if draw < 0.1:
        return await send_write(recorder, connection, key, lines, query, "keyless")
    if random.random() < recorder.options.issued_key_share:
        content_type = "application/x-ndjson" if len(lines) > 1 else "application/json"
        if issued := (
            await connection.send_request(
                "POST", "/v1/idempotency-keys", b"\n".join(lines), f"Content-Type: {content_type}\r\n"
            )
        )[1]:
            recorder.issued_keys[key] = issued["key"]
    if draw < 0.15:  # The client disconnects before the response.
        await send_write(recorder, connection, key, lines, query, role, random.uniform(0.0005, 0.004))
        role = "retry"
    elif draw < 0.2:  # Two concurrent requests have one key.
        second_connection = Connection(connection.node)
        await asyncio.gather(
            send_write(recorder, connection, key, lines, query, role),
            send_write(recorder, second_connection, key, lines, query, "retry"),
        )
        second_connection.close_socket()
        role = "retry"
    while recorder.count_replacements(connection.node) == replacement_count:
        status, parsed = await send_write(recorder, connection, key, lines, query, role)
        if status == 200 and is_repeatable and (sum(map(len, lines)) < 10000 or random.random() < 0.2):
            recorder.saved_writes[connection.node.name, replacement_count].append((key, lines, query))
        if 200 <= status < 500 or not recorder.is_running() or (not is_persistent and random.random() < 0.02):
            return status, parsed
        role = "retry"
        await asyncio.sleep(random.choice((0.02, 0.1, 0.5)))
    return 0, None  # A retry on the replacement would be a request to another member.


async def retry_after_losses(recorder, node):
    """Repeats saved requests of `node` as soon as it runs again after a loss of data."""
    connection, index, seen_count = Connection(node), recorder.cluster.nodes.index(node), 0
    while recorder.is_running():
        await asyncio.sleep(0.2)
        if recorder.shared["loss_counts"][index] > seen_count:
            seen_count = recorder.shared["loss_counts"][index]
            for _ in range(40):
                if recorder.is_running() and not recorder.shared["is_suspended"].value:
                    await repeat_saved_write(recorder, connection)
                    await asyncio.sleep(random.choice((0.01, 0.1, 0.8)))


async def repeat_saved_write(recorder, connection):
    if saved_writes := recorder.saved_writes[connection.node.name, recorder.count_replacements(connection.node)]:
        key, lines, query = random.choice(saved_writes[-random.choice((3, 30, 300, 100000)) :])
        if random.random() < 0.9:
            await send_write(recorder, connection, key, lines, query, "repeat")
        else:
            await send_write(
                recorder,
                connection,
                key,
                encode_lines("mismatch-" + key, [{"type": "kv.put", "key": "hot/mismatch", "value": 1}]),
                query,
                "mismatch",
            )


async def run_writer(recorder, node, rate):
    connection, reservation = Connection(node), None
    while recorder.is_running():
        await sleep_while_running(recorder, min(random.expovariate(rate), 2))
        draw, query = random.random(), random.choice(("", "", "?precheck=false"))
        stock = {"site": "depot", "item": "insulin"}
        if draw < 0.08:
            await repeat_saved_write(recorder, connection)
        elif draw < 0.09:
            key = recorder.generate_key()
            await send_write(
                recorder,
                connection,
                key,
                encode_lines(key, [generate_operation(), generate_operation(), {"type": "kv.put"}]),
                query,
                "invalid",
            )
        elif draw < 0.25 and reservation is None:
            reservation = recorder.generate_key()
            operations = [
                {"type": "stock.receive", "quantity": random.choice((20, 20, 17)), **stock},
                {"type": "stock.reserve", "reservation": reservation, "quantity": 20, **stock},
            ]
            await write_until_answered(recorder, connection, [{"type": "batch", "operations": operations}], "")
        elif draw < 0.25:
            operation = {"type": "stock.issue", "quantity": random.randint(1, 4), "reservation": reservation, **stock}
            if draw < 0.095:
                operation = {"type": "stock.release", "reservation": reservation}
            elif draw < 0.115:
                operation = {
                    "type": "batch",
                    "operations": [operation, {"type": "stock.issue", "quantity": 3, **stock}],
                }
            elif draw < 0.125:
                operation = {
                    "type": "stock.move",
                    "from": "depot",
                    "to": "clinic",
                    "item": "insulin",
                    "quantity": 5,
                    "reservation": reservation,
                }
            if (await write_until_answered(recorder, connection, [operation], query if draw < 0.13 else ""))[
                0
            ] == 409 and draw >= 0.13:
                reservation = None
        elif draw < 0.27:
            record, page = await connection.send_request("GET", "/v1/conflicts?site=annex0&limit=3")
            recorder.save_record("length", record, path="/v1/conflicts")
            if page and page["items"]:
                operation = {
                    "type": random.choice(("conflict.correct", "conflict.correct", "conflict.resolve")),
                    "id": random.choice(page["items"])["id"],
                }
                await write_until_answered(recorder, connection, [operation], "")
        elif draw < 0.35:
            await write_until_answered(
                recorder,
                connection,
                [generate_operation() for _ in range(random.randint(2, 12))],
                random.choice(("", "?precheck=false", "?precheck=false")),
            )
        else:
            await write_until_answered(
                recorder,
                connection,
                [generate_operation()],
                f"?precheck=false&wait=confirmed&timeout_ms={random.choice((100, 2500))}" if draw > 0.96 else query,
            )


async def write_backlog(recorder, node, operation_count, line_count, interval):
    connection = Connection(node)
    for _ in range(operation_count // line_count):
        if recorder.is_running():
            await write_until_answered(
                recorder,
                connection,
                [generate_bulk_operation(recorder.options.value_size) for _ in range(line_count)],
                "?precheck=false",
            )
            await sleep_while_running(recorder, interval)
    await repeat_saved_write(recorder, connection)
    connection.close_socket()


async def run_bulk_writer(recorder, rate):
    cluster = recorder.cluster
    while recorder.is_running():
        line_count = random.choice((100, 500, 500, 2000, 10000 if rate > 500 else 500))
        await write_backlog(
            recorder,
            random.choice(
                cluster.hubs if recorder.options.links == "field" or random.random() < 0.7 else cluster.devices
            ),
            line_count,
            line_count,
            0,
        )
        await sleep_while_running(recorder, line_count / rate)


async def sleep_while_running(recorder, seconds):
    """Sleeps for `seconds`, and then for as long as writes and faults are suspended."""
    deadline = time.monotonic() + seconds
    while recorder.is_running() and time.monotonic() < deadline:
        await asyncio.sleep(min(0.2, deadline - time.monotonic()))
    while recorder.is_running() and recorder.shared["is_suspended"].value:
        await asyncio.sleep(0.1)


def choose_row_path():
    group = random.randrange(random.choice((5, GROUP_COUNT)))
    return "/v1/" + random.choice(
        (
            "stock?site=depot",
            "stock?site=depot",
            "stock?site=clinic",
            "tasks?limit=1000",
            "kv?prefix=hot/",
            "reservations?site=depot&limit=10000",
            f"stock?site=site{group}",
            f"kv?prefix=group{group}/",
        )
    )


async def run_reader(recorder, node):
    connection, confirmed_length, length = Connection(node), 0, 0
    writers = [other for other in recorder.cluster.nodes if other not in recorder.cluster.replaceable_devices]
    while recorder.is_running():
        await asyncio.sleep(random.uniform(0.01, 0.6))
        kind = random.choices(
            (
                "digest",
                "rows",
                "history",
                "receipt",
                "tail",
                "card",
                "writer",
                "checkpoints",
                "annex",
                "members",
                "descending",
            ),
            (20, 20, 15, 20, 15, 1, 1, 2, 4, 2, 1),
        )[0]
        view = random.choice(("&view=confirmed", "&view=latest"))
        if random.random() < 0.15:
            view += f"&timeout_ms=300&min_confirmed_length={recorder.shared['confirmed_length'].value + random.choice((0, 0, 1, -50 if confirmed_length > 50 else 0))}"
        if kind == "tail":
            # Equal digests before and after show that the pipelined reads used one order.
            paths = [
                "/v1/digest",
                f"/v1/history?from={confirmed_length}&limit={1500 if length - confirmed_length < 1500 else 1}",
                choose_row_path(),
                choose_row_path(),
                "/v1/digest",
            ]
            if 1500 <= length - confirmed_length < 40000 and random.random() < 0.02:
                paths[1:2] = [
                    f"/v1/history?from={start}&limit=10000" for start in range(confirmed_length, length + 500, 10000)
                ]
            results = await connection.send_pipeline([("GET", path, b"", "") for path in paths])
            record, parsed = results[-1]
            if all(body for _, body in results) and results[0][1] == parsed:
                items = [
                    item
                    for _, page in results[1:-3]
                    for item in page["items"]
                    if item["position"] >= parsed["confirmed_length"]
                ]
                if len(items) == parsed["length"] - parsed["confirmed_length"]:
                    recorder.save_record(
                        "tail",
                        record,
                        path="/v1/digest",
                        result=compact_items(items),
                        rows={paths[index]: results[index][1]["items"] for index in (-3, -2)},
                    )
            kind, path = "digest", "/v1/digest"
        else:
            match kind:
                case "digest":
                    path = "/v1/digest?" + view[1:]
                case "rows":
                    path = choose_row_path() + view
                case "annex":
                    path = "/v1/stock?item=nets" + view
                case "members":
                    path = "/v1/members?" + view[1:]
                case "card":
                    path = "/v1/stock-card?site=depot&item=vaccine&limit=10000" + view
                case "writer":
                    path = (
                        f"/v1/history?writer={random.choice(writers).name}&from={random.randrange(length + 1)}&limit=50"
                        + view
                    )
                case "checkpoints":
                    path = f"/v1/checkpoints?from={random.randrange(3000)}&limit=3" + view
                case "descending":
                    path = f"/v1/history?writer={random.choice(writers).name}&descending=true&limit=50" + view
                case "history":
                    start = random.choice(
                        (confirmed_length - 3, length - 15, random.randrange(length + 1), confirmed_length - 100000)
                    )
                    path = f"/v1/history?from={max(0, start)}&limit=20" + view
                case "receipt":
                    entry_ids = recorder.known_ids[
                        node.name if random.random() < 0.7 else random.choice(recorder.cluster.nodes).name
                    ]
                    if not entry_ids:
                        continue
                    path = (
                        f"/v1/operations/{random.choice(entry_ids[-random.choice((1, 30, 100000)) :])}"
                        + random.choice(("", "", "", "", "?wait=confirmed&timeout_ms=200"))
                    )
            record, parsed = await connection.send_request("GET", path)
        result = None
        if parsed:
            if "view=confirmed" not in path:
                confirmed_length, length = record["lengths"]
            match kind:
                case "digest":
                    result = [parsed[field][:16] for field in ("order_hash", "view_hash", "heads_hash")]
                case "history" | "writer" | "descending":
                    result = compact_items(parsed["items"])
                case "receipt":
                    result = compact_receipt(parsed)
                case "members":
                    result = {item["name"]: item["roles"] for item in parsed["items"]}
                case "card":
                    result = [
                        [item[field] for field in ("position", "lot", "change", "lot_balance", "balance")]
                        for item in parsed["items"]
                    ]
                case _:
                    result = parsed["items"]
        recorder.save_record(kind, record, path=path, result=result, next=parsed and parsed.get("next"))


def compact_status(status):
    return {
        field: status[field]
        for field in (
            "confirmed_length",
            "length",
            "state",
            "quorum",
            "leader",
            "confirmer_state",
            "confirmation_wait",
            "problems",
            "notices",
            "snapshot_download",
            "snapshot_length",
            "roles",
            "rules_version",
            "merges",
            "own_unconfirmed_count",
            "staged_entry_count",
            "head_count",
            "checkpoint_count",
            "applied_checkpoint_count",
            "known_checkpoint_count",
        )
        if status.get(field)
    } | {
        "jumps": status["counters"]["snapshot_jumps"],
        "rss_mib": status["rss_bytes"] >> 20,
        "peers": [f"{peer['name']}:{peer['kind'][0]}" for peer in status["peers"]],
    }


async def hash_pinned_lists(recorder, node, view):
    """Pins the `view` of `node`, and records its digest with a hash of each paged list."""
    connection = Connection(node)
    record, pin = await connection.send_request("POST", f"/v1/views?view={view}", timeout=20)
    if pin:
        view_id, hashes, page_lengths, page_count, start = pin["view_id"], {}, set(), 0, record["start"]
        record, digest = await connection.send_request("GET", f"/v1/digest?view_id={view_id}", timeout=20)
        for path in PINNED_LIST_PATHS if digest else ():
            items, cursor, limit = (
                [],
                "",
                random.choice((211, 1000, 10000) if path.startswith(("stock", "conflicts")) else (3, 50, 1000)),
            )
            while cursor is not None:
                page_record, page = await connection.send_request(
                    "GET", f"/v1/{path}{'&' * (path[-1] != '?')}view_id={view_id}&limit={limit}{cursor}", timeout=20
                )
                if not page:
                    break
                items, page_count = items + page["items"], page_count + 1
                page_lengths.add(tuple(page_record["lengths"]))
                cursor = None if page["next"] is None else "&after=" + quote(page["next"], safe="")
            if cursor is None:
                hashes[path] = [len(items), hashlib.sha1(encode_compact(items).encode()).hexdigest()[:16]]
            else:
                recorder.save_record("length", page_record, path="/v1/" + path)
        await connection.send_request("DELETE", f"/v1/views/{view_id}", timeout=5)
        if digest:
            recorder.save_record(
                "lists",
                record,
                digest=[digest[field][:16] for field in ("order_hash", "view_hash", "heads_hash")],
                hashes=hashes,
                page_lengths=sorted(page_lengths),
                page_count=page_count,
                start=start,
                path=f"/v1/views?view={view}",
            )
    if "error" in record:
        recorder.save_record("length", record, path="/v1/views")
    connection.close_socket()


async def compare_lists(recorder):
    """Hashes the lists of six nodes at one time. A suspension of the writes makes equal views likely."""
    while recorder.is_running():
        await asyncio.sleep(0.3)
        if recorder.shared["is_suspended"].value == 2 or random.random() < 0.01:
            view = random.choice(("latest", "confirmed"))
            await asyncio.gather(
                *(
                    hash_pinned_lists(recorder, node, view)
                    for node in random.sample(recorder.cluster.hubs, 2) + random.sample(recorder.cluster.devices, 4)
                )
            )


async def poll_status(recorder, node):
    connection = Connection(node)
    while recorder.is_running():
        record, parsed = await connection.send_request("GET", "/v1/status")
        result = parsed and compact_status(parsed)
        recorder.save_record("status", record, path="/v1/status", result=result)
        if parsed and parsed["confirmer_state"] and random.random() < 0.2:
            record, parsed = await connection.send_request("GET", "/v1/fleet?connected=true")
            recorder.save_record(
                "fleet", record, path="/v1/fleet", result=parsed and [item["name"] for item in parsed["items"]]
            )
        await asyncio.sleep(0.4)


async def follow_events(recorder, name, nodes):
    """Follows one event stream, which moves between `nodes` with Last-Event-ID."""
    last_id = None
    while recorder.is_running():
        node = random.choice(nodes)
        connection, buffer = Connection(node), b""
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            async with asyncio.timeout(random.uniform(0.5, 8)):
                await connection.write_requests(
                    [("GET", "/v1/events", b"", f"Last-Event-ID: {last_id}\r\n" if last_id else "")]
                )
                if (await connection.read_head())[0] == 200:
                    while recorder.is_running() and (chunk := await connection.read_chunk()):
                        *blocks, buffer = (buffer + chunk).split(b"\n\n")
                        for block in blocks:
                            fields = dict(line.split(": ", 1) for line in block.decode().split("\n") if ": " in line)
                            if "data" in fields:
                                event, last_id = json.loads(fields["data"]), fields["id"]
                                if "items" in event:
                                    event["items"] = compact_items(event["items"])
                                recorder.save_record(
                                    "event",
                                    {"node": node.name, "end": get_time()},
                                    stream=name,
                                    id=last_id,
                                    event=event,
                                )
        connection.close_socket()
        await asyncio.sleep(random.choice((0.05, 0.3)))


async def change_members(recorder, admin, changes):
    """Each request also adds a reader with a unique name, which identifies the request in the history."""
    connection, marker = Connection(admin), "m" + recorder.generate_key()
    body = json.dumps(changes + [{"name": marker, "public_key": generate_public_key(), "roles": ["reader"]}]).encode()
    record, parsed = await connection.send_request(
        "POST", "/v1/members?readmit=true&demote=true", body, "Content-Type: application/json\r\n"
    )
    recorder.save_record(
        "member",
        record,
        marker="member.put " + marker,
        changes=[[change["name"], change["roles"]] for change in changes],
        result=parsed,
    )
    if record["status"] == 200:
        removal, parsed = await connection.send_request("DELETE", f"/v1/members/{marker}")
        recorder.save_record("member", removal, marker="member.remove " + marker, changes=[], result=parsed)
    connection.close_socket()
    return record["status"]


async def set_roles(recorder, node, roles, attempt_count=60):
    for _ in range(attempt_count):
        if (
            await change_members(
                recorder,
                random.choice(recorder.cluster.admins),
                [{"name": node.name, "public_key": node.public_key, "roles": roles}],
            )
            == 200
        ):
            return
        if not recorder.is_running() and attempt_count == 60:
            return
        await asyncio.sleep(0.5)


async def toggle_member(recorder, node, roles, reduced_roles):
    """Alternates `node` between `roles` and `reduced_roles`. With reduced_roles=None it is removed and readmitted."""
    while recorder.is_running():
        await sleep_while_running(recorder, random.uniform(10, 40) * recorder.options.fault_interval)
        if not recorder.is_running():
            return
        if reduced_roles:
            await set_roles(recorder, node, reduced_roles, 1)
        else:
            record, parsed = await Connection(random.choice(recorder.cluster.admins)).send_request(
                "DELETE", f"/v1/members/{node.name}"
            )
            recorder.save_record("member", record, marker=None, changes=[[node.name, []]], result=parsed)
        await sleep_while_running(recorder, random.uniform(0.5, 12))
        await set_roles(recorder, node, roles)


async def run_admin(recorder, node):
    while recorder.is_running():
        await change_members(recorder, node, [])
        await sleep_while_running(recorder, random.uniform(0.5, 5))


class FaultInjector:
    def __init__(self, recorder):
        self.recorder, self.cluster, self.options = recorder, recorder.cluster, recorder.options
        self.busy_nodes, self.lossy_hubs, self.backups, self.full_nodes = set(), set(), set(), set()
        self.isolated_nodes, self.isolation_groups, self.upgraded_nodes = set(), {}, set()
        self.is_advancing_clocks, self.running_command_count, self.paused_nodes = False, 0, set()
        self.absent_sites, self.sides, self.partition_lock = set(), {}, asyncio.Lock()
        self.sites, self.groups, self.start_time = collections.defaultdict(list), [self.cluster.nodes], get_time()
        for node in self.cluster.nodes:
            self.sites[node.site].append(node)

    def save_fault(self, fault, start, nodes, **fields):
        self.recorder.save_record(
            "fault", {"start": start, "end": get_time()}, fault=fault, nodes=[node.name for node in nodes], **fields
        )
        self.recorder.output.flush()

    def is_upgraded(self, node):
        """Disk faults spare the nodes of an earlier release, whose bugs are known."""
        return not self.options.upgrade_from or node in self.upgraded_nodes

    async def run_command(self, *arguments, options=()):
        if arguments[0] == "start":
            while self.is_advancing_clocks:
                await asyncio.sleep(0.02)
            for node in arguments[1:]:
                if not node.get_process_id():
                    self.cluster.store_clock_advance(node, self.recorder.shared["advance_seconds"].value)
        self.running_command_count += 1
        result = await asyncio.to_thread(self.cluster.run_command, *arguments, *options, check=False)
        self.running_command_count -= 1
        if result.returncode:
            self.save_fault("command_failed", get_time(), [], command=arguments[0], message=result.stderr[-3000:])
        return result.returncode == 0

    async def apply_partition(self):
        async with self.partition_lock:
            groups, start = collections.defaultdict(list), get_time()
            for node in self.cluster.nodes:
                group = node.name if node in self.isolated_nodes else self.isolation_groups.get(node)
                groups[self.sides.get(node, 0), group or node.site * (node.site in self.absent_sites)].append(node)
            await self.run_command(*(("partition", *list(groups.values())[1:]) if len(groups) > 1 else ("heal",)))
            self.groups = list(groups.values())
            self.save_fault(
                "partition" if len(groups) > 1 else "heal",
                start,
                [],
                sides=[[node.name for node in group] for group in groups.values()],
            )

    async def get_status(self, node, path="/v1/status"):
        connection = Connection(node)
        status = (await connection.send_request("GET", path, timeout=1))[1]
        connection.close_socket()
        return status or {}

    async def run_partitions(self):
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(5, 25) * self.options.fault_interval)
            for _ in range(random.choice((1, 1, 2, 4)) * self.recorder.is_running()):
                side_count, splits_sites = random.choice((2, 2, 3, 4)), random.random() < 0.4
                site_sides = {site: random.randrange(side_count) for site in self.sites}
                self.sides = {
                    node: random.randrange(side_count) if splits_sites else site_sides[node.site]
                    for node in self.cluster.nodes
                }
                await self.apply_partition()
                await sleep_while_running(self.recorder, random.uniform(1, self.options.partition_seconds))
            self.sides = {}
            await self.apply_partition()

    async def run_one_way_partitions(self):
        """Drops what one side sends to the other, with nftables. It needs a private network namespace.

        Mode `data` lets TCP segments without a payload pass, so that the opposite direction keeps flowing.
        """

        def apply_rules(rules):
            subprocess.run(
                ["nft", "-f", "-"], input="table ip one_way\ndelete table ip one_way\n" + rules, text=True, check=True
            )

        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(8, 30) * self.options.fault_interval)
            nodes, hubs, draw = self.cluster.nodes, self.cluster.hubs, random.random()
            leader = (await self.get_status(random.choice(hubs))).get("leader")
            side = (
                [hub for hub in hubs if hub.name == leader]
                if draw < 0.3
                else random.sample(hubs, random.randint(1, len(hubs) // 2))
                if draw < 0.6
                else self.sites[random.choice(self.cluster.devices).site]
                if draw < 0.75
                else random.sample(nodes, len(nodes) // 2)
            )
            if not side or not self.recorder.is_running():
                continue
            sides, mode = (
                random.sample([side, [node for node in nodes if node not in side]], 2),
                random.choice(("data", "data", "packets")),
            )
            sources, destinations = (",".join(node.host for node in group) for group in sides)
            match = f"ip saddr {{{sources}}} ip daddr {{{destinations}}}"
            rules = (
                f"{match} counter drop"
                if mode == "packets"
                else f"{match} ip protocol udp counter drop\n{match} ip length > 64 counter drop"
            )
            apply_rules(f"table ip one_way {{\nchain input {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n")
            start = get_time()
            await asyncio.sleep(random.uniform(2, self.options.partition_seconds))
            counters = await asyncio.to_thread(subprocess.getoutput, "nft list table ip one_way")
            self.save_fault(
                "one_way",
                start,
                [],
                groups=[[node.name for node in group] for group in sides],
                mode=mode,
                dropped_packet_count=sum(map(int, re.findall(r"packets (\d+)", counters))),
            )
            apply_rules("")

    async def run_truck(self, site):
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(5, 40) * self.options.fault_interval)
            if not self.recorder.is_running():
                return
            start, duration = get_time(), random.uniform(20, 70) * self.options.fault_interval
            self.absent_sites.add(site)
            await self.apply_partition()
            operation_count = random.choice((self.options.backlog // 10, self.options.backlog))
            await asyncio.gather(
                sleep_while_running(self.recorder, duration),
                *(
                    write_backlog(self.recorder, node, operation_count, 200, duration * 100 / operation_count)
                    for node in self.sites[site]
                ),
            )
            if "bundle" in self.options.faults and random.random() < 0.5:
                pair = [random.choice(self.sites[site]), random.choice(self.cluster.nodes)]
                await self.transfer_bundle(*pair)
                await self.transfer_bundle(*pair[::-1])
                await sleep_while_running(self.recorder, 5)
            self.absent_sites.remove(site)
            await self.apply_partition()
            self.save_fault("truck", start, self.sites[site], operation_count=operation_count)

    async def transfer_bundle(self, source, destination):
        start, checkpoint_count = get_time(), (await self.get_status(destination)).get("checkpoint_count") or 0
        checkpoint_count = random.choice((checkpoint_count, checkpoint_count, None))

        def copy_bundle(**query):
            query |= {} if checkpoint_count is None else {"from_checkpoint": checkpoint_count}
            status, content, _ = source.send_raw_request("GET", f"/v1/bundle?{urlencode(query)}")
            return (
                ["import", *destination.send_request("POST", "/v1/bundle", content)]
                if status == 200
                else ["export", status, json.loads(content)]
            )

        def is_destination_listed():
            members = source.get_body("/v1/members").get("items", [])
            return any(member["public_key"] == destination.public_key for member in members)

        def carry_bundle():
            was_listed, result = is_destination_listed(), copy_bundle()
            # The manual prescribes a recipient only for a node that the exporter does not know as a member.
            if "--recipient" in str(result) and not (was_listed and is_destination_listed()):
                return copy_bundle(recipients=destination.public_key)
            return result

        try:
            result = await asyncio.to_thread(carry_bundle)
        except Exception as error:
            result = ["transport", 0, repr(error)]
        self.save_fault("bundle", start, [source, destination], result=result)

    async def choose_victims(self):
        hubs, draw = self.cluster.hubs, random.random()
        if draw < 0.25:
            leader = (await self.get_status(random.choice(hubs))).get("leader")
            return [hub for hub in hubs if hub.name == leader]
        if draw < 0.45:  # Nodes in the middle of a transfer.
            statuses = await asyncio.gather(*map(self.get_status, self.cluster.nodes))
            nodes = [
                node
                for node, status in zip(self.cluster.nodes, statuses)
                if status.get("snapshot_download") or status.get("merges")
            ]
            return [random.choice(nodes or self.cluster.devices)]
        if draw < 0.52:
            return random.sample(hubs, random.randint(2, len(hubs)))
        return (
            self.sites[random.choice(self.cluster.devices).site]
            if draw < 0.62
            else self.cluster.nodes
            if draw < 0.63
            else [random.choice(self.cluster.nodes)]
        )

    async def run_process_faults(self):
        faults = [fault for fault in ("kill", "kill", "terminate", "pause", "reboot") if fault in self.options.faults]
        while faults and self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(1, 8) * self.options.fault_interval)
            nodes = [node for node in await self.choose_victims() if node not in self.busy_nodes]
            if not nodes or not self.recorder.is_running():
                continue
            fault, start, duration = random.choice(faults), get_time(), random.choice((0, 0.5, 2, 5, 10))
            self.busy_nodes.update(nodes)
            if fault == "pause":
                while self.is_advancing_clocks:
                    await asyncio.sleep(0.02)
                self.paused_nodes.update(nodes)
                await self.run_command("pause", *nodes)
                await sleep_while_running(self.recorder, duration + 0.5)
                await self.run_command("resume", *nodes)
                self.paused_nodes.difference_update(nodes)
            else:
                if fault == "terminate":
                    for process_id in filter(None, map(ClusterNode.get_process_id, nodes)):
                        os.kill(process_id, signal.SIGTERM)
                    while any(map(ClusterNode.get_process_id, nodes)) and get_time() < start + 30:
                        await asyncio.sleep(0.1)
                    if remaining_nodes := list(filter(ClusterNode.get_process_id, nodes)):
                        self.save_fault("shutdown_timeout", start, remaining_nodes)
                await self.run_command("stop", *nodes)
                for node in nodes * (fault == "reboot"):
                    self.cluster.remove_boot_marker(node)
                await sleep_while_running(self.recorder, duration)
                await self.run_command("start", *nodes)
            self.save_fault(fault, start, nodes)
            self.busy_nodes.difference_update(nodes)

    def damage_file(self, data_directory):
        groups = collections.defaultdict(list)
        for path in data_directory.rglob("*"):
            parts = path.relative_to(data_directory).parts
            if (
                re.match(self.options.damaged_files, parts[0])
                and parts[0] != "clock.json"
                and path.is_file()
                and path.stat().st_size > random.choice((0, 1000, 1000, 1000))
            ):
                groups[parts[0] if len(parts) > 1 else ""].append(path)
        if not groups:
            return None
        path, method = (
            random.choice(random.choice(list(groups.values()))),
            random.choice(("flip", "flip", "zero", "truncate", "delete")),
        )
        content = path.read_bytes()
        offset = random.randrange(max(1, len(content.rstrip(b"\0"))))
        if method == "delete":
            path.unlink()
        elif method == "truncate":
            os.truncate(path, offset)
        else:
            with open(path, "r+b") as file:
                file.seek(offset)
                file.write(
                    bytes([content[offset] ^ 1 << random.randrange(8)])
                    if method == "flip"
                    else bytes(min(4096, len(content) - offset))
                )
        return f"{method} {path.relative_to(data_directory)} at {offset} of {len(content)}"

    async def run_disk_faults(self):
        """At most (hub_count - 2) // 2 hubs have lost data at a time, which is a minority even while one hub is demoted."""
        faults = [
            fault
            for fault in ("wipe", "restore", "restore", "damage", "damage", "damage", "live-damage", "live-damage")
            if fault in self.options.faults
        ]
        is_rotating = (
            "rotate" in self.options.faults
        )  # The first four devices may then be hubs, and only three hubs may remain.
        candidates = (
            self.cluster.hubs[1:] + self.cluster.devices[5 if is_rotating else 1 : -2 if is_rotating else None : 2]
        )
        while faults and self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(1, 8) * self.options.fault_interval)
            for hub in list(self.lossy_hubs):
                status = await self.get_status(hub)
                if (
                    status.get("confirmer_state") == "current"
                    or is_rotating
                    and status.get("quorum")
                    and "confirmer" not in status["roles"]
                ) and not any("history" in text and "acknowledge-loss" not in text for text in status["problems"]):
                    self.lossy_hubs.remove(hub)
            fault, start, detail = random.choice(faults), get_time(), None
            node = random.choice(list(self.backups) if fault == "restore" and len(self.backups) > 2 else candidates)
            if (
                node in self.busy_nodes | self.full_nodes
                or not self.is_upgraded(node)
                or not self.recorder.is_running()
            ):
                continue
            if fault == "restore" and node not in self.backups:
                fault = "backup"
            elif node.is_hub:
                if len(self.lossy_hubs | {node}) > max(1, (len(self.cluster.hubs) - 2) // 2 * (not is_rotating)):
                    continue
                self.lossy_hubs.add(node)
            if fault == "live-damage":
                with contextlib.suppress(OSError, IndexError):
                    self.save_fault(
                        "damage",
                        start,
                        [node],
                        detail=f"{self.damage_file(node.directory / 'data')} while running",
                        loss_time=get_time(),
                    )
                continue
            self.busy_nodes.add(node)
            await self.run_command("stop", node)
            data_directory, backup_directory = node.directory / "data", self.cluster.root / "backups" / node.name
            if fault == "backup":
                await asyncio.to_thread(shutil.copytree, data_directory, backup_directory)
                self.backups.add(node)
            elif fault == "damage":
                for _ in range(random.choice((0, 0, 1, 3))):
                    self.save_fault(
                        "damage", start, [node], detail=self.damage_file(data_directory), loss_time=get_time()
                    )
                detail = self.damage_file(data_directory)
            else:
                await asyncio.to_thread(shutil.rmtree, data_directory)
                if fault == "restore":
                    await asyncio.to_thread(shutil.move, backup_directory, data_directory)
                    self.backups.remove(node)
            if fault != "backup" and random.random() < 0.3:
                self.cluster.remove_boot_marker(node)
                detail = f"{detail or ''} with reboot"
            loss_time = get_time()
            await self.run_command("start", node)
            self.save_fault(fault, start, [node], detail=detail, loss_time=loss_time)
            self.recorder.shared["loss_counts"][self.cluster.nodes.index(node)] += fault != "backup"
            self.busy_nodes.remove(node)

    async def run_full_disks(self):
        """Shrinks the tmpfs of one node to its used size plus a few pages, and enlarges it later."""
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(2, 12) * self.options.fault_interval)
            node, start = random.choice(random.choice((self.cluster.hubs, self.cluster.nodes))), get_time()
            if (
                node in self.busy_nodes | self.full_nodes
                or not self.is_upgraded(node)
                or not self.recorder.is_running()
            ):
                continue
            self.full_nodes.add(node)
            free_kib = random.choice((0, 0, 4, 16, 64, 256, 1024))
            self.cluster.resize_disk(node, free_kib)
            deadline = get_time() + random.choice((1, 4, 10, 25))
            while self.recorder.is_running() and get_time() < deadline:
                await asyncio.sleep(0.2)
            self.cluster.resize_disk(node, None)
            self.save_fault("full", start, [node], detail=f"{free_kib} KiB free")
            self.full_nodes.remove(node)

    async def advance_clocks(self):
        """Lets three hours pass on every node at once. Otherwise every count would be within 13 minutes of every movement."""
        shared = self.recorder.shared
        while self.options.advance_interval and self.recorder.is_running():
            await sleep_while_running(self.recorder, self.options.advance_interval)
            while self.recorder.is_running() and (self.paused_nodes or self.running_command_count or self.full_nodes):
                await asyncio.sleep(0.02)
            if not self.recorder.is_running():
                return
            self.is_advancing_clocks, shared["is_advancing"].value, start = True, 1, get_time()
            nodes = [node for node in self.cluster.nodes if node.get_process_id()]
            connections = list(map(Connection, nodes))
            send_all = lambda seconds: asyncio.gather(
                *(
                    connection.send_request("PUT", "/v1/clock", b'{"advance_seconds":%d}' % seconds, timeout=5)
                    for connection in connections
                )
            )
            if all(body for _, body in await send_all(0)):
                results = await send_all(10800)
                shared["advance_seconds"].value += 10800
                self.save_fault(
                    "advance", start, [], failed_nodes=[record["node"] for record, body in results if not body]
                )
            for connection in connections:
                connection.close_socket()
            self.is_advancing_clocks, shared["is_advancing"].value = False, 0

    async def run_clock_faults(self):
        while "clock" in self.options.faults and self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(5, 20))
            node, offset = (
                random.choice(self.cluster.nodes),
                random.choice((0, 0, 3, -3, 3600, -3600, -86400 * 3, 86400 * 3, 86400 * 400, -86400 * 400)),
            )
            if node not in self.busy_nodes:
                self.busy_nodes.add(node)
                await self.run_command("clock", node, f"--offset-seconds={offset}")
                self.save_fault("clock", get_time(), [node], offset=offset)
                self.busy_nodes.remove(node)

    async def run_hub_rotation(self):
        """Promotes devices to hubs and demotes hubs, the leader included. At least three hubs remain."""
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(1, 8))
            page = (await Connection(random.choice(self.cluster.admins)).send_request("GET", "/v1/members", timeout=2))[
                1
            ]
            roles = {item["name"]: set(item["roles"]) for item in (page or {"items": []})["items"]}
            nodes = [
                node
                for node in self.cluster.hubs[1:] + self.cluster.devices[:4] + self.cluster.devices[-2:-1]
                if node.name in roles
            ]
            nodes = random.sample(nodes, min(len(nodes), random.choice((1, 1, 2, 3))))
            for node in nodes:
                roles[node.name] ^= {"confirmer"}
            if (
                nodes
                and 3 <= sum("confirmer" in node_roles for node_roles in roles.values()) <= 7
                and self.recorder.is_running()
            ):
                start = get_time()
                status = await change_members(
                    self.recorder,
                    random.choice(self.cluster.admins),
                    [{"name": node.name, "roles": sorted(roles[node.name])} for node in nodes],
                )
                self.save_fault(
                    "rotate", start, nodes, result=status, hubs=[name for name in roles if "confirmer" in roles[name]]
                )

    async def interrupt_fast_forwards(self):
        """Kills a node as soon as it logs a step of a fast-forward, and at times restarts it with no link."""
        offsets, tasks = collections.Counter(), []

        async def kill_node(node, process_id):
            start = get_time()
            os.kill(process_id, signal.SIGSTOP)
            await self.run_command("stop", node)
            if is_isolated := random.random() < 0.6:
                self.isolated_nodes.add(node)
                await self.apply_partition()
            if is_reboot := random.random() < 0.5:
                self.cluster.remove_boot_marker(node)
            await self.run_command("start", node)
            self.save_fault("reboot" if is_reboot else "kill", start, [node], detail="during a fast-forward")
            self.busy_nodes.remove(node)
            if is_isolated:
                await sleep_while_running(self.recorder, 10)
                self.isolated_nodes.discard(node)
                await self.apply_partition()

        while self.recorder.is_running():
            await asyncio.sleep(0.01)
            for node in self.cluster.nodes:
                path = self.cluster.directory / "logs" / f"{node.name}.log"
                if path.stat().st_size > offsets[node]:
                    text = path.read_bytes()[offsets[node] :]
                    offsets[node] += len(text)
                    if (
                        b" a snapshot" in text
                        and node not in self.busy_nodes
                        and random.random() < 0.5
                        and (process_id := node.get_process_id())
                    ):
                        self.busy_nodes.add(node)
                        tasks.append(asyncio.create_task(kill_node(node, process_id)))
        await asyncio.gather(*tasks)

    async def run_outage(self):
        """Leaves no side with a majority for most of the run, and moves the sites between sides."""
        await sleep_while_running(self.recorder, self.options.seconds * 0.15)
        deadline, hubs = get_time() + self.options.seconds * 0.7, self.cluster.hubs
        while get_time() < deadline and self.recorder.is_running():
            site_sides = {site: random.randrange(3) for site in self.sites} | {
                hub.site: index % 3 for index, hub in enumerate(random.sample(hubs, len(hubs)))
            }
            self.sides = {node: site_sides[node.site] for node in self.cluster.nodes}
            await self.apply_partition()
            await sleep_while_running(self.recorder, random.uniform(1, self.options.partition_seconds))
        self.sides = {}
        await self.apply_partition()

    async def run_quiescence_checks(self):
        """Suspends writes and new faults, but keeps the present ones, until the nodes that can reach each other have equal digests."""
        while self.options.quiescence_timeout and self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(20, 50))
            self.recorder.shared["is_suspended"].value, start = 1, get_time()
            await asyncio.sleep(1)
            while self.recorder.is_running():
                nodes = self.cluster.nodes
                statuses = dict(zip(nodes, await asyncio.gather(*map(self.get_status, nodes))))
                nodes = [node for node in nodes if statuses[node]]
                digests = dict(
                    zip(nodes, await asyncio.gather(*(self.get_status(node, "/v1/digest") for node in nodes)))
                )
                unequal_groups, group_count = [], 0
                for side in self.groups:
                    side = [node for node in side if node in nodes]
                    # Without a hub, N4 allows minutes between sites.
                    has_hub = any(
                        "confirmer" in statuses[node]["roles"] and node.is_hub and digests[node] for node in side
                    )
                    for group in (
                        [side] if has_hub else [[node for node in side if node.site == site] for site in self.sites]
                    ):
                        if len(group) > 1 and any(digests[node] for node in group):
                            page = await self.get_status(
                                max(group, key=lambda node: statuses[node]["confirmed_length"]), "/v1/members"
                            )
                            roles = {item["name"]: item["roles"] for item in page.get("items", ())}
                            keys = {item["name"]: item["public_key"] for item in page.get("items", ())}
                            group = [node for node in group if keys.get(node.name) == statuses[node]["public_key"]]
                            group_count += 1
                            hubs = [name for name in roles if "confirmer" in roles[name]]
                            has_majority = 2 * sum(
                                node.name in hubs and statuses[node]["confirmer_state"] == "current" for node in group
                            ) > len(hubs)
                            is_settled = lambda node: (
                                not has_majority
                                or statuses[node]["quorum"]
                                and statuses[node]["length"] == statuses[node]["confirmed_length"]
                            )
                            if any(digests[node] != digests[group[0]] or not is_settled(node) for node in group):
                                unequal_groups.append(
                                    {
                                        node.name: {
                                            "roles_at_peers": roles[node.name],
                                            "heads_hash": digests[node].get("heads_hash", "")[:8],
                                        }
                                        | compact_status(statuses[node])
                                        for node in group
                                    }
                                )
                if not unequal_groups or get_time() > start + self.options.quiescence_timeout:
                    self.save_fault("quiescence", start, [], group_count=group_count, unequal_groups=unequal_groups)
                    self.recorder.shared["is_suspended"].value = 2
                    await asyncio.sleep(1)
                    break
                await asyncio.sleep(0.3)
            self.recorder.shared["is_suspended"].value = 0

    async def run_bundles(self):
        while self.recorder.is_running():
            await sleep_while_running(self.recorder, random.uniform(1, 15))
            await self.transfer_bundle(*random.sample(self.cluster.nodes, 2))

    async def restart_crashed_nodes(self):
        while self.recorder.is_running():
            await asyncio.sleep(2)
            for node in self.cluster.nodes:
                if node not in self.busy_nodes and not node.get_process_id():
                    self.busy_nodes.add(node)
                    start = get_time() - 4
                    await self.run_command("start", node)
                    self.save_fault("crash", start, [node])
                    self.busy_nodes.remove(node)

    def list_tasks(self):
        camps = sorted(site for site in self.sites if not site.startswith("hub"))
        return (
            [
                self.run_process_faults(),
                self.run_process_faults(),
                self.run_disk_faults(),
                self.advance_clocks(),
                self.run_clock_faults(),
                self.restart_crashed_nodes(),
                self.run_quiescence_checks(),
            ]
            + [
                run()
                for fault, run in (
                    ("partition", self.run_partitions),
                    ("rotate", self.run_hub_rotation),
                    ("interrupt", self.interrupt_fast_forwards),
                    ("outage", self.run_outage),
                    ("full", self.run_full_disks),
                    ("one-way", self.run_one_way_partitions),
                    ("bundle", self.run_bundles),
                )
                if fault in self.options.faults
            ]
            + [self.run_truck(site) for site in camps[-2:] if "truck" in self.options.faults]
        )


def run_client_process(cluster, options, shared, role):
    random.seed(f"{options.seed} {role}")
    recorder = Recorder(cluster, options, shared)

    async def run_tasks():
        nodes = cluster.nodes
        if role == "faults":
            from fault_tests.promise_check.record_operator import Operator

            injector = FaultInjector(recorder)
            tasks = (
                injector.list_tasks()
                + Operator(injector).list_tasks()
                + [run_bulk_writer(recorder, options.bulk_rate / 3) for _ in range(3) if options.bulk_rate]
            )
            tasks += [
                run_large_writer(recorder, options.large_kib_per_second * 512)
                for _ in range(2)
                if options.large_kib_per_second
            ]
        elif role == "events":
            tasks = [follow_events(recorder, node.name, [node]) for node in nodes[::5]] + [
                follow_events(recorder, f"roaming{index}", nodes) for index in range(2)
            ]
        elif role == "clerks":
            from fault_tests.promise_check.record_clerks import list_clerk_tasks

            tasks = list_clerk_tasks(recorder)
        elif role == "auditors":
            from fault_tests.promise_check.record_clerks import list_auditor_tasks

            tasks = list_auditor_tasks(recorder)
        elif role == "lists":
            tasks = [compare_lists(recorder)]
        elif role == "control":
            tasks = [poll_status(recorder, node) for node in nodes]
            if "membership" in options.faults:
                tasks += [run_admin(recorder, admin) for admin in cluster.admins] + [
                    toggle_member(recorder, cluster.devices[-1], ["writer"], ["reader"]),
                    toggle_member(recorder, cluster.devices[4], ["writer"], None),
                ]
                # One of two hubs that loses data exceeds the fault model.
                if len(cluster.hubs) > 3 or not {"wipe", "restore", "damage", "live-damage"}.intersection(
                    options.faults
                ):
                    tasks.append(toggle_member(recorder, cluster.hubs[-1], ["confirmer", "writer"], ["writer"]))
        else:
            nodes = nodes[int(role[-1]) :: 2]
            tasks = (
                [run_reader(recorder, node) for node in nodes]
                + [retry_after_losses(recorder, node) for node in nodes]
                + [
                    run_writer(recorder, node, options.write_rate * (3 if node.site == "camp-00" else 1))
                    for node in nodes
                    for _ in range(1 + (node.site == "camp-00"))
                ]
            )
        await asyncio.gather(*tasks)
        shared["stopped"].release()
        if role == "clerks":
            await asyncio.to_thread(shared["is_healed"].wait, 1500)
            await recorder.warehouse.finish_records()
            await recorder.stores.probe_shares()
            shared["stopped"].release()
        await asyncio.to_thread(shared["converged"].wait, 1500)

        async def repeat_writes(node):
            connection = Connection(node)
            for _ in range(10):
                await repeat_saved_write(recorder, connection)

        await asyncio.gather(*map(repeat_writes, nodes))

    try:
        asyncio.run(run_tasks())
    finally:
        recorder.output.close()


def fetch_or_describe_error(node, path):
    try:
        return node.get_body(path, 5)
    except Exception as error:
        return {"error": repr(error)}


def restore_roles(recorder):
    """Returns whether a node lacked its first roles. A pending removal can take them at any time before convergence."""
    cluster = recorder.cluster
    page = fetch_or_describe_error(cluster.hubs[0], "/v1/members")
    members, has_changed = {item["name"]: set(item["roles"]) for item in page.get("items", ())}, False
    for node in cluster.nodes if members else ():
        roles = ["admin"] * (node in cluster.admins) + ["confirmer"] * node.is_hub + ["writer"]
        if not members.get(node.name, set()).issuperset(roles):
            asyncio.run(set_roles(recorder, node, roles, 5))
            has_changed = True
    return has_changed


def wait_for_convergence(recorder, result):
    """Waits up to 120 s for equal digests, and follows the statuses' advice to waive logs."""
    from fault_tests.promise_check.record_operator import AdviceFollower, list_advised_waivers

    cluster, start, follower = recorder.cluster, get_time(), AdviceFollower(recorder, 3)
    deadline = start + 120
    while True:
        digests = [fetch_or_describe_error(node, "/v1/digest") for node in cluster.nodes]
        statuses = [fetch_or_describe_error(node, "/v1/status") for node in cluster.nodes]
        if statuses[0].get("quorum") and get_time() < deadline and restore_roles(recorder):
            time.sleep(0.2)
            continue
        result["converged"] = (
            all(digest == digests[0] for digest in digests)
            and "error" not in digests[0]
            and digests[0]["length"] == digests[0]["confirmed_length"]
            and all(status.get("confirmer_state") == "current" for status in statuses[: len(cluster.hubs)])
            and not any(status.get("own_unconfirmed_count") for status in statuses)
            and not list_advised_waivers(statuses)
            and (
                not recorder.options.upgrade_from or statuses[0]["rules_version"] == statuses[0]["newest_rules_version"]
            )
            and not any(
                "history" in text or "acknowledge-loss" in text
                for status in statuses
                for text in status.get("problems", [])
            )
        )
        if result["converged"] or get_time() > deadline:
            break
        if recorder.options.upgrade_from and statuses[0].get("rules_version") != statuses[0].get(
            "newest_rules_version"
        ):
            cluster.hubs[0].send_request("POST", "/v1/rules/upgrade")
        asyncio.run(follower.follow_advice(statuses))
        time.sleep(1)
    result["convergence_seconds"], result["convergence_time"] = (
        max(result.get("convergence_seconds", 0), get_time() - start),
        get_time(),
    )
    result["nodes"] = {
        node.name: {"digest": digest, "status": status}
        for node, digest, status in zip(cluster.nodes, digests, statuses)
    }


def hash_node(node, length, output_directory):
    """Hashes the first `length` entries of `node` by page, and its lists. With `output_directory`, also saves them."""
    result = {"pages": {}, "lists": {}}
    try:
        with open(output_directory / "history.jsonl", "wb") if output_directory else contextlib.nullcontext() as output:
            for start in range(0, length, PAGE_SIZE):
                parts, position, end, status = [], start, min(length, start + PAGE_SIZE), 200
                while position < end and status == 200:
                    status, content, _ = node.send_raw_request(
                        "GET", f"/v1/history?view=confirmed&from={position}&limit={end - position}"
                    )
                    parts.append(content[len(b'{"items":[') : content.rfind(b'],"next":')])
                    position += parts[-1].count(b'{"position":') or end
                items = b"[" + b",".join(parts) + b"]"
                result["pages"][start] = (
                    hashlib.sha1(items).hexdigest() if status == 200 else json.loads(content)["error"]
                )
                if output:
                    output.write(items + b"\n")
        lists = {
            path: list_items_or_error(node, "/v1/" + path, random.choice((777, 10000)))
            for path in LIST_PATHS + ("checkpoints",) * bool(output_directory)
        }
        if output_directory:
            lists["periods"] = node.get_body("/v1/periods")
        result["lists"] = {
            path: hashlib.sha1(json.dumps(items).encode()).hexdigest() if isinstance(items, list) else items
            for path, items in lists.items()
            if path != "periods"
        }
        result["digest_after_lists"] = node.get_body("/v1/digest")
        if output_directory:
            (output_directory / "lists.json").write_text(json.dumps(lists))
    except Exception:
        result["error"] = traceback.format_exc()
    return result


def read_final_state(recorder, result):
    from fault_tests.promise_check.record_clerks import audit_final_state

    cluster = recorder.cluster
    asyncio.run(audit_final_state(recorder))
    length = cluster.hubs[0].get_json("/v1/digest")["confirmed_length"]
    output_directories = [cluster.root if node is cluster.hubs[0] else None for node in cluster.nodes]
    with concurrent.futures.ProcessPoolExecutor(max(3, len(cluster.nodes) // 8)) as pool:
        all_hashes = pool.map(hash_node, cluster.nodes, [length] * len(cluster.nodes), output_directories)
        for node, hashes in zip(cluster.nodes, all_hashes):
            result["nodes"][node.name] |= hashes


def prepare_members(recorder):
    """Limits devices to sites, and shortens the generations of logs."""
    from fault_tests.promise_check.record_operator import shorten_generations
    from fault_tests.promise_check.record_sites import STORES, set_sites

    cluster, options, devices = recorder.cluster, recorder.options, recorder.cluster.devices
    cluster.replaceable_devices = [devices[0], devices[3]] * (
        "replace" in options.faults and "rotate" not in options.faults
    )
    cluster.limited_devices = [devices[index] for index in (0, 1, 3, 4, -1)]
    if options.generation_logs:
        shorten_generations(cluster.hubs[0], options.generation_logs)
    for index, node in enumerate(cluster.limited_devices):
        asyncio.run(set_sites(recorder, node, STORES[index % 2]))
    recorder.output.flush()
    length = cluster.hubs[0].get_status()["length"]
    for node in cluster.nodes:
        node.get_body(f"/v1/digest?min_confirmed_length={length}")


def record_run(options, root):
    """Writes record-*.jsonl, history.jsonl, lists.json and final.json to `root`."""
    with Cluster(
        root,
        options.hubs,
        options.camps,
        options.devices,
        "--links",
        options.links,
        "--period-entries",
        str(options.period_entries),
        *(("--node-binary", options.upgrade_from, "--rules-version", "5") if options.upgrade_from else ()),
        *options.cluster_option,
        uses_tmpfs=not options.real_disk,
    ) as cluster:
        shared = {
            "is_stopping": multiprocessing.RawValue("b", 0),
            "is_suspended": multiprocessing.RawValue("b", 0),
            "confirmed_length": multiprocessing.RawValue("q", 0),
            "stopped": multiprocessing.Semaphore(0),
            "converged": multiprocessing.Event(),
            "is_healed": multiprocessing.Event(),
            "loss_counts": multiprocessing.RawArray("q", len(cluster.nodes)),
            "advance_seconds": multiprocessing.RawValue("q", 0),
            "is_advancing": multiprocessing.RawValue("b", 0),
            "key_counts": multiprocessing.RawArray("q", len(cluster.nodes)),
            "store_indexes": multiprocessing.RawArray("q", [-1] * len(cluster.nodes)),
        }
        cluster.admins = [cluster.hubs[0], cluster.hubs[1], cluster.devices[2]]
        cluster.hubs[0].send_request(
            "POST",
            "/v1/members",
            [
                {
                    "name": node.name,
                    "public_key": node.public_key,
                    "roles": ["admin", "writer"] + ["confirmer"] * node.is_hub,
                }
                for node in cluster.admins[1:]
            ],
        )
        recorder = Recorder(cluster, options, shared)
        prepare_members(recorder)
        processes = [
            multiprocessing.Process(target=run_client_process, args=(cluster, options, shared, role), daemon=True)
            for role in ("faults", "events", "control", "lists", "load0", "load1", "clerks", "auditors")
        ]
        result = {
            "options": vars(options),
            "start": get_time(),
            "wall_clock_offset": time.time() - time.monotonic(),
            "keys": {node.public_key: node.name for node in cluster.nodes},
        }
        for process in processes:
            process.start()
        time.sleep(options.seconds)
        shared["is_stopping"].value = 1
        for _ in processes:
            if not shared["stopped"].acquire(timeout=120):
                raise RuntimeError("a client process did not stop within 120 s")
        result["stop"] = get_time()
        cluster.run_command("heal")
        for node in cluster.nodes:
            if not node.get_process_id():
                cluster.store_clock_advance(node, shared["advance_seconds"].value)
        cluster.run_command("start", *cluster.nodes, check=False)
        wait_for_convergence(recorder, result)
        result["first_convergence_seconds"] = result["convergence_seconds"]
        shared["is_healed"].set()
        shared["stopped"].acquire(timeout=120)
        time.sleep(8)  # The leader reconciles a row 5 s after its last flag.
        for _ in range(3):  # A node can write an automatic entry during the final reads.
            wait_for_convergence(recorder, result)
            read_final_state(recorder, result)
            if not result["converged"] or all(
                node.get("digest_after_lists") == node["digest"] for node in result["nodes"].values()
            ):
                break
        recorder.output.close()
        if any(
            not node["lists"].items() <= result["nodes"]["hub-00"]["lists"].items() for node in result["nodes"].values()
        ):
            result["keeps_cluster"] = True
        result["dump_time"] = get_time()
        shared["converged"].set()
        for process in processes:
            process.join(90)
        result["launcher_log"] = (root / "launcher.log").read_text()
        (root / "final.json").write_text(json.dumps(result))
        shutil.copytree(cluster.directory / "logs", root / "logs")
    if not result["converged"] or result.get("keeps_cluster") or options.keep_nodes:
        shutil.copytree(cluster.directory, root / "saved-cluster")
    for name in ("cluster", "backups", "run", "state"):
        shutil.rmtree(root / name, ignore_errors=True)
