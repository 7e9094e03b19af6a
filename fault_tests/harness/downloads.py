"""Nodes and links for measuring a device's snapshot download, and for interrupting it."""

import contextlib
import os
import time
import uuid

from fault_tests.harness.aging import SNAPSHOT_INTERVAL
from fault_tests.harness.node import Node
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.waiting import wait_until


class LimitedProxy(Proxy):
    """Forwards `remaining_bytes` towards the client at `download_rate` bytes per second, and then closes."""

    def __init__(self, hub, download_rate):
        self.remaining_bytes, self.download_rate = 0, download_rate
        super().__init__(hub.peer_port, site=hub.site, is_open=False)

    def allow_bytes(self, byte_count):
        self.remaining_bytes = byte_count
        self.set_open(byte_count > 0)

    def get_chunk_size(self):
        return 32_768

    def send_chunk(self, chunk, source, destination):
        destination.sendall(chunk)
        if source.getpeername()[1] == self.target_port:
            self.remaining_bytes -= len(chunk)
            time.sleep(len(chunk) / self.download_rate)
            if self.remaining_bytes <= 0:
                self.set_open(False)


def enrol_downloader(root, hub, name, proxy=None):
    """Returns a new, stopped writer. With `proxy`, that is its only link."""
    device = Node(root, name, uses_quic=not proxy)
    device.initialize(hub, f"--peer={hub.site}={(proxy or hub).address}", configured_peers_only=bool(proxy))
    hub.add_member(device, "writer")
    return device


def write_batches(hub, operations):
    """Writes `operations` without an idempotency key, and waits for their confirmation."""
    for start in range(0, len(operations), 10_000):
        hub.write_operations(operations[start : start + 10_000], wait="confirmed")


def build_handoff_load(rng, handoff_count, operation_count, replaces_acceptances=False):
    """Returns `handoff_count` handoffs with unique waybills, and receipts up to `operation_count`.

    With `replaces_acceptances`, a random value takes the place of each acceptance.
    """
    operations = []
    for _ in range(handoff_count):
        handoff = str(uuid.UUID(int=rng.getrandbits(128)))
        content = {"from": "depot", "to": "camp", "item": "rice", "quantity": 1}
        operations.append({"type": "handoff.offer", "handoff": handoff, **content})
        if replaces_acceptances:
            operations.append({"type": "kv.put", "key": handoff, "value": rng.randbytes(40).hex()})
        else:
            operations.append({"type": "handoff.accept", "handoff": handoff})
    receipt = {"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 1}
    return operations + [receipt] * (operation_count - len(operations))


def wait_for_view(node, confirmed_length=0):
    """Waits until the confirmed view has `confirmed_length` entries, and returns its length."""
    parameters = {"limit": 1, "view": "confirmed", "min_confirmed_length": confirmed_length, "timeout_ms": 1000}
    description = f"confirmed_length {confirmed_length} on {node}"
    return wait_until(lambda: node.get_json("/v1/stock", **parameters), description, 120)["confirmed_length"]


def wait_for_newest_snapshot(hub):
    def is_stored():
        status = hub.get_status()
        return (status["snapshot_length"] or 0) >= status["confirmed_length"] // SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL

    wait_until(is_stored, f"the newest snapshot on {hub}", 90)


def measure_stored_bytes(node, subdirectory=""):
    """Returns the size of the files below `data/subdirectory`."""
    byte_count = 0
    for directory, _, names in os.walk(node.data_directory / subdirectory):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                byte_count += os.path.getsize(os.path.join(directory, name))
    return byte_count
