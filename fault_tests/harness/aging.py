"""Ages a database: passes periods, snapshots and generations of logs, and makes devices prune."""

import base64
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import Mesh, MeshNode
from fault_tests.harness.signing import encode_varint, sign_first_run
from fault_tests.harness.waiting import wait_until

SNAPSHOT_INTERVAL = 65536

# A device prunes whole history segments, so large values make it prune after fewer entries.
LARGE_VALUE_BYTES = 48


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()


def write_filler_entries(node, entry_count, value_bytes=12, key_count=100, wait=True):
    """Writes incompressible values to `key_count` keys. Returns the last receipt."""
    receipts = [None]
    for start in range(0, entry_count, 10000):
        operations = [
            {"type": "kv.put", "key": f"filler-{index % key_count}", "value": os.urandom(value_bytes).hex()}
            for index in range(start, min(entry_count, start + 10000))
        ]
        receipts = node.write_operations(operations, **({"wait": "confirmed", "timeout_ms": 60000} if wait else {}))
    return receipts[-1]


def put_rows(node, prefix, row_count, value_bytes=8, wait="confirmed", batch_size=10000):
    """Writes `row_count` distinct key-value rows. Returns the last receipt."""
    for start in range(0, row_count, batch_size):
        operations = [
            {"type": "kv.put", "key": f"{prefix}/{index:07}", "value": generate_text(value_bytes)}
            for index in range(start, min(row_count, start + batch_size))
        ]
        receipts = node.write_operations(operations, wait=wait)
    return receipts[-1]


def advance_periods(hub, period_count, batches_per_period=2):
    """Confirms batches of entries on `hub` until `period_count` more periods have started."""
    periods = hub.get_json("/v1/periods")
    batch_size = min(10000, max(1, periods["period_entries"] // batches_per_period))
    while hub.get_json("/v1/periods")["period"] < periods["period"] + period_count:
        hub.write_operations([{"type": "kv.put", "key": "filler", "value": index} for index in range(batch_size)])
        hub.wait_for_confirmation()


def advance_short_periods(hub, period_count):
    """Like `advance_periods`, with periods of 200 entries."""
    if hub.get_json("/v1/periods")["period_entries"] != 200:
        hub.call_api("PUT", "/v1/periods", {"period_entries": 200})
    advance_periods(hub, period_count)


def pass_periods(hub, period_count):
    """Confirms entries on `hub` until `period_count` more periods have started."""
    for _ in range(period_count):
        periods = hub.get_body("/v1/periods")
        write_filler_entries(hub, periods["period_entries"] - periods["confirmed_length"] % periods["period_entries"])
        wait_until(
            lambda: hub.get_json("/v1/periods")["period"] > periods["period"], "the start of a period", interval=0.005
        )


def shorten_generations(founder, log_count=1):
    """Signs `SetGenerationLogCount(log_count)`, the change that the library's `change_membership` takes."""
    entry = encode_varint(int(time.time()) * 2000) + bytes([0, 0, 2, 0, 2, 1, 8, log_count, 0])
    entry_id, bundle = sign_first_run(founder, bytes(16), entry)
    founder.import_bundle(bundle)
    wait_until(lambda: founder.find_receipt(entry_id).get("status") == "confirmed", "the generation size")


def write_until_snapshot(hub, interval_count, row_count, value_bytes):
    """Overwrites `row_count` rows until the last checkpoint ends at a multiple of SNAPSHOT_INTERVAL, and waits for its snapshot."""
    length = hub.get_status()["confirmed_length"]
    end = (length // SNAPSHOT_INTERVAL + interval_count) * SNAPSHOT_INTERVAL
    while length < end:
        operations = [
            {"type": "kv.put", "key": f"row/{position % row_count:06}", "value": generate_text(value_bytes)}
            for position in range(length, min(end, length + 10000))
        ]
        length = hub.confirm_operations(*operations)[-1]["position"] + 1
    wait_until(
        lambda: f"stored a snapshot confirmed_length={length} " in hub.log_path.read_text(), "the hub's snapshot"
    )
    return length


def wait_for_snapshot(hubs, min_length):
    wait_until(
        lambda: all(hub.get_status()["snapshot_length"] >= min_length for hub in hubs),
        f"a snapshot of {min_length} entries",
    )


def add_checkpoints(hub, checkpoint_count):
    for index in range(checkpoint_count):
        hub.confirm_operations({"type": "kv.put", "key": "work", "value": index})


def extend_chain(hub, checkpoint_count):
    for index in range(checkpoint_count):
        hub.send_value("checkpoint", index, wait="confirmed", timeout_ms=20000)


def retire_logs(cluster, device, restart_count=5, **options):
    """Starts `restart_count` logs on `device`. After `shorten_generations`, each of them ends a generation."""
    for _ in range(restart_count):
        restart_node(device, **options)
        device.wait_until_ready()
        device.send_value("started", wait="confirmed", timeout_ms=20000)


def is_pruned(node, position=0):
    return node.send_request("GET", f"/v1/history?from={position}&limit=1")[0] == 410


def prune_history(cluster, hub, devices, position=0):
    """Confirms entries on `hub` until each of `devices` has pruned `position`."""
    for _ in range(40):
        write_filler_entries(hub, 70000, LARGE_VALUE_BYTES)
        cluster.wait_until_synchronized(hub, devices)
        if all(is_pruned(device, position) for device in devices):
            return
    raise RuntimeError(f"{devices} have not pruned position {position}")


def start_device_from_snapshot(cluster, hub, device):
    """Confirms enough entries on `hub` for a snapshot, and enrols `device`, which installs it."""
    write_filler_entries(hub, 300000)
    wait_until(lambda: hub.get_status()["snapshot_length"] >= 1 << 18, "a snapshot")
    device.initialize(hub)
    hub.set_roles(device, "writer")
    device.start_process()
    cluster.wait_until_synchronized(hub, [device])
    wait_until(lambda: is_pruned(device), f"a fast-forward on {device}")


def wait_until_pruned(hub, device):
    """Writes small entries on `hub` until `device` lacks the start of the history."""
    for _ in range(20):
        wait_for_convergence([hub, device])
        time.sleep(2)
        if is_pruned(device):
            return device
        for _ in range(7):
            operations = [{"type": "kv.put", "key": "filler", "value": index} for index in range(10_000)]
            hub.write_operations(operations, wait="confirmed")
    raise TimeoutError(f"{device} still stores all history")


USES_PROCESS_STARTS = "--process-starts" in sys.argv


class LogAging:
    """Passes two generations of logs, so that the earlier logs are retired (docs/guarantees.md, P1).

    By default, the founder signs `SetGenerationLogCount(1)`, the change that the library's `change_membership` takes, and
    a device restarts five times. With --process-starts, the generation keeps its default size, and 170 offline devices
    start 400 times each, which takes about 30 CPU minutes. KUMO_PROCESS_START_CACHE names a directory in which that mode
    keeps the founder's directory and the devices' bundles for later runs.
    """

    def __init__(self, cluster, founder):
        self.cluster, self.founder = cluster, founder
        if not USES_PROCESS_STARTS:
            return
        self.cache_directory = Path(os.environ.get("KUMO_PROCESS_START_CACHE") or cluster.root / "process-starts")
        if not (self.cache_directory / "founder").exists():
            self.record_process_starts()
        shutil.copytree(self.cache_directory / "founder", founder.directory)
        founder.read_identity().use_configured_peers_only()
        lines = (founder.directory / "kumo.toml").read_text().splitlines()
        lines = [line for line in lines if not line.startswith(("listen ", "api ", "configured_peers_only "))]
        lines += [
            f'listen = "127.0.0.1:{founder.peer_port}"',
            f'api = "127.0.0.1:{founder.api_port}"',
            "configured_peers_only = true",
        ]
        (founder.directory / "kumo.toml").write_text("\n".join(lines) + "\n")
        founder.start_process()
        founder.run_command("confirmer", "trust-disk", "--accept-data-loss")

    def record_process_starts(self):
        cluster = Mesh(self.cluster.root / "recording", uses_proxies=False)
        cluster.root.mkdir()
        self.cache_directory.mkdir(exist_ok=True)
        hub, devices = cluster.create_node("hub-0"), [MeshNode(cluster, f"tablet-{index}") for index in range(170)]

        def download_view(device):
            device.start_process(peers=[hub])
            device.wait_until_ready()
            device.stop_process()

        def restart_repeatedly(device):
            for _ in range(400):
                device.stop_process(signal.SIGKILL)
                device.spawn_process(peers=[])
                wait_until(lambda: device.send_value("started")[1].get("id"), f"a write on {device}", interval=0.006)
            (self.cache_directory / f"{device}.kumo").write_bytes(device.send_request("GET", "/v1/bundle")[1])
            device.stop_process(signal.SIGKILL)

        try:
            cluster.start_database(hub, {})
            for device in devices:
                device.initialize(hub)
            hub.send_request("POST", "/v1/members", [device.build_member("writer") for device in devices])
            with ThreadPoolExecutor(4) as executor:
                list(executor.map(download_view, devices))
                hub.stop_process()
                list(executor.map(restart_repeatedly, devices))
            shutil.copytree(hub.directory, self.cache_directory / "founder")
        finally:
            for node in [hub, *devices]:
                node.stop_process(signal.SIGKILL)

    def retire_logs(self, device):
        if USES_PROCESS_STARTS:
            for path in sorted(self.cache_directory.glob("*.kumo")):
                self.founder.import_bundle(path.read_bytes())
                self.founder.send_value("imported", wait="confirmed", timeout_ms=20000)
            return
        shorten_generations(self.founder)
        retire_logs(self.cluster, device)

    def enrol_from_snapshot(self, device, *roles, is_enrolled_first=False):
        """Confirms enough entries for a new snapshot, and starts the empty `device`, which installs it.

        With `is_enrolled_first`, the enrolment precedes the snapshot.
        """
        hub, first_length = self.founder, self.founder.get_status()["confirmed_length"]
        device.initialize(hub)
        if is_enrolled_first:
            hub.set_roles(device, *roles)
        for _ in range(20):
            operations = [
                {"type": "kv.put", "key": f"filler-{index % 100}", "value": os.urandom(12).hex()}
                for index in range(10000)
            ]
            hub.send_operations(operations, wait="confirmed")
        last_multiple = (first_length + 200000) // 65536 * 65536
        wait_until(lambda: hub.get_status()["snapshot_length"] >= last_multiple, "the newest snapshot")
        if not is_enrolled_first:
            hub.set_roles(device, *roles)
        device.start_process()
        self.cluster.wait_until_synchronized(hub, [device])
        if not device.get_status()["counters"]["snapshot_jumps"]:
            raise RuntimeError(f"{device} replayed the history; expected a fast-forward")
