"""Measures what a fresh device downloads and stores after N and after 4N keyed operations.

Each operation is one request with its own Idempotency-Key, as from the console or the CLI. The operations leave the
stock rows unchanged, and no task or handoff open, so both devices get the same live state. Each N operations advance
the writer's clock by --days, so that an expiry by age can take effect. From release 0.3.0 on, state expires after two
periods instead, so a period has N entries. With the product's 2^24, nothing expires here, and the ratio is 2.36. Before each measurement, unkeyed
operations without effect pad the history to the next snapshot, so that no entries follow it.

The last line is the ratio of the downloads. Exit code: 1 if either ratio exceeds 1.5, 0 if not, 2 after a setup error.
--control sends no keys, and replaces handoffs with moves.
"""

import contextlib
import json
import random
import socket
import uuid

from fault_tests.harness.aging import SNAPSHOT_INTERVAL
from fault_tests.harness.downloads import (
    enrol_downloader,
    measure_stored_bytes,
    wait_for_newest_snapshot,
    wait_for_view,
    write_batches,
)
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import run_scenario

CONNECTION_COUNT = 256
CYCLE_LENGTH = 65
SITE_COUNT = 16
OPENING_QUANTITY = 1000
MAX_RATIO = 1.5
# N, in rounds of 16,640 operations, and the clock's advance for each N operations.
ROUND_COUNT, DAY_COUNT = int(get_option("rounds", 4)), int(get_option("days", 90))


def build_cycle(rng, item, has_handoffs):
    """Returns CYCLE_LENGTH operations on `item` with no net effect: 6% handoffs, 23% tasks and 3% counts."""
    operations = []

    def select_route():
        source, destination = rng.sample(range(SITE_COUNT), 2)
        return f"camp-{source}", f"camp-{destination}", rng.randrange(1, 50)

    def append_move(source, destination, quantity):
        operations.append({"type": "stock.move", "from": source, "to": destination, "item": item, "quantity": quantity})

    for _ in range(17):
        site, _, quantity = select_route()
        for operation_type in ("stock.receive", "stock.issue"):
            operations.append({"type": operation_type, "site": site, "item": item, "quantity": quantity})
    for _ in range(5 if has_handoffs else 7):
        source, destination, quantity = select_route()
        append_move(source, destination, quantity)
        append_move(destination, source, quantity)
    for _ in range(5):
        task = str(uuid.UUID(int=rng.getrandbits(128)))
        operations.append({"type": "task.create", "task": task, "site": select_route()[0], "title": "Check the tent"})
        operations += [{"type": "task.claim", "task": task}, {"type": "task.complete", "task": task}]
    if has_handoffs:
        first_site, second_site, quantity = select_route()
        for source, destination in ((first_site, second_site), (second_site, first_site)):
            handoff = str(uuid.UUID(int=rng.getrandbits(128)))
            content = {"from": source, "to": destination, "item": item, "quantity": quantity}
            operations.append({"type": "handoff.offer", "handoff": handoff, **content})
            operations.append({"type": "handoff.accept", "handoff": handoff})
    for _ in range(2):
        operations.append({"type": "stock.count", "site": select_route()[0], "item": item, "counted": OPENING_QUANTITY})
    return operations


def write_cycles(node, rng, is_control):
    """Writes one cycle on each of CONNECTION_COUNT connections, with one request per operation."""
    cycles = [build_cycle(rng, f"item-{index}", not is_control) for index in range(CONNECTION_COUNT)]
    head = f"POST /v1/operations HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {node.token}\r\n"
    head += "Content-Type: application/json\r\n"
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.create_connection(("127.0.0.1", node.api_port), 60)) for _ in cycles]
        readers = [stack.enter_context(connection.makefile("rb")) for connection in connections]
        for step in range(CYCLE_LENGTH):
            for connection, cycle in zip(connections, cycles):
                body = json.dumps(cycle[step])
                key_header = "" if is_control else f"Idempotency-Key: {rng.getrandbits(128):032x}\r\n"
                connection.sendall(f"{head}{key_header}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            for reader in readers:
                status_line, content_length = reader.readline(), 0
                while (line := reader.readline()).strip():
                    if line.lower().startswith(b"content-length:"):
                        content_length = int(line.split(b":")[1])
                response = reader.read(content_length)
                if status_line.split()[1:2] != [b"200"]:
                    raise RuntimeError(f"a write returned {status_line!r}: {response!r}")


def read_live_state(node):
    routes = ("stock", "tasks", "handoffs", "early-receipts", "conflicts", "losses")
    state = {route: node.call_api("GET", f"/v1/{route}?limit=10000")["items"] for route in routes}
    for row in state["stock"]:
        row.pop("counted_at", None)  # Each count changes it, from release 0.3.0 on.
    return state


def measure_fresh_device(root, hub, name, expected_state):
    """Returns the bytes that a new device has received and stored once it serves the whole confirmed view."""
    padding_count = -wait_for_view(hub, hub.get_status()["length"]) % SNAPSHOT_INTERVAL
    write_batches(hub, [{"type": "kv.delete", "key": "absent"}] * padding_count)
    wait_for_newest_snapshot(hub)
    device = enrol_downloader(root, hub, name)
    device.start_process()
    wait_for_view(device, wait_for_view(hub))
    received_bytes = device.get_status()["bytes_received"]
    if read_live_state(device) != expected_state:
        raise RuntimeError(f"the live state of {name} differs from the opening state")
    device.stop_process()
    return received_bytes, measure_stored_bytes(device)


def run_test(root):
    period_entries = int(get_option("period-entries", 0)) or ROUND_COUNT * CONNECTION_COUNT * CYCLE_LENGTH
    hub = Node(root, "hub").initialize(None, "--period-entries", period_entries, configured_peers_only=False)
    hub.start_process()
    wait_for_view(hub)
    rows = [(f"camp-{site}", f"item-{item}") for site in range(SITE_COUNT) for item in range(CONNECTION_COUNT)]
    write_batches(
        hub,
        [{"type": "stock.receive", "site": site, "item": item, "quantity": OPENING_QUANTITY} for site, item in rows],
    )
    # A row's first count adds a fixed number of bytes to it.
    write_batches(
        hub, [{"type": "stock.count", "site": site, "item": item, "counted": OPENING_QUANTITY} for site, item in rows]
    )
    expected_state = read_live_state(hub)
    rng, results = random.Random(1), []
    for round_number in range(1, 4 * ROUND_COUNT + 1):
        offset_seconds = round_number * DAY_COUNT * 86_400 // ROUND_COUNT
        hub.call_api("PUT", "/v1/clock", {"offset_seconds": offset_seconds})
        write_cycles(hub, rng, IS_CONTROL)
        if round_number in (ROUND_COUNT, 4 * ROUND_COUNT):
            received_bytes, stored_bytes = measure_fresh_device(root, hub, f"device-{round_number}", expected_state)
            operation_count = round_number * CONNECTION_COUNT * CYCLE_LENGTH
            print(
                f"operations={operation_count} downloaded_bytes={received_bytes} stored_bytes={stored_bytes}",
                flush=True,
            )
            results.append((received_bytes, stored_bytes))
    download_ratio, storage_ratio = (late / early for early, late in zip(*results))
    print(f"storage_ratio {storage_ratio:.2f}")
    print(f"download_ratio {download_ratio:.2f}")
    return [f"a ratio exceeds {MAX_RATIO}"] if max(download_ratio, storage_ratio) > MAX_RATIO else []


run_scenario(run_test)
