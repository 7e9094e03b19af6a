"""Runs random faults and operator's procedures on an aged database, and checks the clients' record.

Usage: unshare -rnm sh -c 'ip link set lo up; python3 -m fault_tests.promise_check.random_run --seed 1 --seconds 120 [--upgrade-from OLD_BINARY]'

Each node has its own tmpfs, so that its disk can fill. The checks are P1 to P4, convergence, and no unexpected exit.
"""

import argparse
import collections
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback

from fault_tests.harness.aging import is_pruned, shorten_generations
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import MeshNode, run_mesh_scenario
from fault_tests.harness.options import BINARY
from fault_tests.harness.waiting import poll_until, wait_until

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=120)
parser.add_argument("--generation", type=int, default=4)
parser.add_argument("--upgrade-from")
parser.add_argument("--skip", default="", help="comma-separated names of faults to leave out")
OPTIONS = parser.parse_args()
REQUEST_ERRORS = (OSError, http.client.HTTPException, ValueError)


class RandomRun:
    def __init__(self, cluster):
        self.cluster, self.random, self.start_time = cluster, random.Random(OPTIONS.seed), time.monotonic()
        self.hubs = [cluster.create_node(f"hub-{index}") for index in range(3)]
        self.devices = [cluster.create_node(f"dev-{index}", f"camp-{index % 2}") for index in range(5)]
        self.spares = [cluster.create_node(f"new-{index}", f"camp-{index % 2}") for index in range(5)]
        self.admin, self.removed_nodes, self.busy_nodes = self.hubs[0], [], set()
        self.writes, self.violations, self.digests, self.receipts = [], [], {}, {}
        self.response_counts, self.hub_lock, self.is_running = collections.Counter(), threading.Lock(), True
        for node in cluster.nodes:
            node.disk_epoch, node.shown_length, node.fault_thread = 0, (0, 0), None
            node.mount_point = cluster.root / f"{node}-disk"
            node.mount_point.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", node.mount_point], check=True)
            node.directory, node.binary = node.mount_point / "node", OPTIONS.upgrade_from or BINARY

    def log_event(self, message):
        print(f"{time.strftime('%T')} {time.monotonic() - self.start_time:6.1f} {message}", flush=True)

    def add_violation(self, message):
        self.log_event(f"VIOLATION {message}")
        self.violations.append(message)

    def sleep_randomly(self, minimum, maximum):
        deadline = time.monotonic() + self.random.uniform(minimum, maximum)
        while self.is_running and time.monotonic() < deadline:
            time.sleep(0.02)

    def record_receipt(self, node, receipt):
        if receipt.get("status") == "confirmed":
            result = (receipt["position"], receipt["outcome"], receipt.get("reason"))
            if self.receipts.setdefault(receipt["id"], result) != result:
                self.add_violation(f"{node} shows {receipt}; expected {self.receipts[receipt['id']]}")

    def send_write(self, node, write):
        operation = {"type": "kv.put", "key": f"key-{node}", "value": write["value"]}
        disk_epoch = node.disk_epoch
        try:
            code, body = node.send_request("POST", "/v1/operations", operation, {"Idempotency-Key": write["value"]}, 8)
        except REQUEST_ERRORS:
            write["may_be_saved"] = True
            return False
        self.response_counts[code, body.get("error", {}).get("code")] += 1
        if code == 200:
            write.update(id=body["id"], disk_epoch=disk_epoch, may_be_saved=True)
            self.record_receipt(node, body)
        elif body["error"].get("possibly_saved"):
            write["may_be_saved"] = True
        elif code == 500:
            self.add_violation(f"{node} answered a write with {body}")
        return code == 200 or code < 500

    def run_client(self, node):
        own_writes = []
        while self.is_running:
            time.sleep(0.15)
            if not node.process:
                continue
            write = {"node": node, "value": f"{node}-{len(own_writes)}"}
            own_writes.append(write)
            self.writes.append(write)
            while not self.send_write(node, write) and self.is_running:
                time.sleep(0.3)
            with contextlib.suppress(*REQUEST_ERRORS):
                self.check_reads(node, own_writes)

    def check_reads(self, node, own_writes):
        disk_epoch = node.disk_epoch
        for write in [random.choice(own_writes), random.choice(own_writes[-20:]), random.choice(self.writes)]:
            if "id" in write:
                code, body = node.send_request("GET", f"/v1/operations/{write['id']}?timeout_ms=300", timeout=3)
                self.response_counts["receipt", code] += 1
                if code == 200:
                    self.record_receipt(node, body)
                is_own = write["node"] is node and write["disk_epoch"] == node.disk_epoch
                if code not in (200, 503) and is_own and not write.get("is_reported") and node.binary == BINARY:
                    write["is_reported"] = True
                    self.add_violation(f"{node} answered its own {write['id']} with {body}")
        code, body = node.send_request("GET", "/v1/digest?view=confirmed&timeout_ms=300", timeout=3)
        if code == 200 and disk_epoch == node.disk_epoch:
            length, digest = body["confirmed_length"], (body["order_hash"], body["view_hash"])
            if self.digests.setdefault(length, digest) != digest and node not in self.removed_nodes:
                self.add_violation(f"{node} has another digest at {length}")
            if (disk_epoch, length) < node.shown_length:
                self.add_violation(f"{node} shows confirmed_length {length} after {node.shown_length}")
            node.shown_length = (disk_epoch, length)

    def run_filler(self):
        while self.is_running:
            lines = [{"type": "kv.put", "key": f"f-{i % 100}", "value": os.urandom(48).hex()} for i in range(5000)]
            with contextlib.suppress(*REQUEST_ERRORS):
                self.admin.send_operations(lines, wait="confirmed", timeout_ms=5000)
            time.sleep(0.4)

    def start_node(self, node):
        node.spawn_process()
        if not poll_until(node.get_status, 40):
            self.add_violation(f"{node} does not start: {node.log_path.read_text()[-400:]}")

    def kill_node(self, node):
        node.stop_process(self.random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        self.sleep_randomly(0, 2)
        if self.random.random() < (0.5 if node in self.hubs else 0.1):
            node.binary = BINARY
        while self.random.random() < 0.5:
            node.spawn_process()
            time.sleep(self.random.uniform(0.005, 0.6))
            node.stop_process(signal.SIGKILL)
        self.start_node(node)

    def pause_node(self, node):
        node.process.send_signal(signal.SIGSTOP)
        self.sleep_randomly(1, 8)
        node.process.send_signal(signal.SIGCONT)

    def isolate_node(self, node):
        peers = [peer for peer in self.cluster.nodes if peer.site != node.site or self.random.random() < 0.6]
        pairs = {pair for peer in peers for pair in [(node, peer), (peer, node)]}
        self.cluster.network.blocked |= pairs
        for _ in range(self.random.randint(1, 3)):
            self.sleep_randomly(3, 6 if node in self.hubs else 20)
            if self.random.random() < 0.5:
                self.kill_node(node)
        if node not in self.hubs and self.random.random() < 0.5:
            self.transfer_bundle(node, self.random.choice(self.hubs + self.devices))
            self.transfer_bundle(self.random.choice(self.hubs), node)
            self.sleep_randomly(0, 5)
        self.cluster.network.blocked -= pairs

    def transfer_bundle(self, source, target):
        with contextlib.suppress(*REQUEST_ERRORS, KeyError):
            first_index = min(node.get_status()["checkpoint_count"] for node in [source, target])
            code, bundle = source.send_request("GET", f"/v1/bundle?from_checkpoint={first_index}")
            if code != 200:
                return self.log_event(f"export on {source}: {bundle}")
            killer = threading.Timer(self.random.uniform(0.01, 0.5), target.stop_process, [signal.SIGKILL])
            is_killed = target in self.busy_nodes and target.fault_thread is threading.current_thread()
            if is_killed := is_killed and self.random.random() < 0.5:
                killer.start()
            try:
                headers = {"Content-Type": "application/octet-stream"}
                self.log_event(
                    f"bundle {source} to {target}: {target.send_request('POST', '/v1/bundle', bundle, headers)}"
                )
            finally:
                if is_killed:
                    killer.join()
                    self.start_node(target)

    def fill_disk(self, node):
        usage = shutil.disk_usage(node.mount_point).used + self.random.choice([4096, 100_000, 3_000_000])
        subprocess.run(["mount", "-o", f"remount,size={usage}", node.mount_point], capture_output=True)
        self.sleep_randomly(2, 8)
        if self.random.random() < 0.5:
            self.kill_node(node)
            self.sleep_randomly(1, 4)
        subprocess.run(["mount", "-o", "remount,size=4g", node.mount_point], check=True)

    def wait_for_hubs(self):
        is_current = lambda hub: hub.get_status()["confirmer_state"] == "current"
        return poll_until(lambda: all(map(is_current, self.hubs)), 30, 0.3)

    def replace_disk(self, node):
        if node is self.admin:
            return
        with self.hub_lock if node in self.hubs else contextlib.nullcontext():
            if node in self.hubs and (len(self.hubs) < 3 or not self.wait_for_hubs()):
                return
            node.stop_process(signal.SIGKILL)
            backup = self.cluster.root / f"{node}-backup"
            if not backup.exists() and self.random.random() < 0.6:
                self.log_event(f"backup of {node}")
                shutil.copytree(node.directory / "data", backup)
            else:
                node.disk_epoch += 1
                shutil.rmtree(node.directory / "data")
                if backup.exists():
                    self.log_event(f"restore of {node}")
                    shutil.move(backup, node.directory / "data")
                else:
                    self.log_event(f"wipe of {node}")
            self.start_node(node)

    def change_member(self, method, path, body=None):
        for _ in range(12):
            with contextlib.suppress(*REQUEST_ERRORS):
                code, response = self.admin.send_request(method, path, body)
                if code in (200, 404):
                    return True
                self.log_event(f"{method} {path}: {code} {response}")
            time.sleep(1)
        return False

    def enrol_node(self, _):
        if self.spares:
            node = self.spares.pop()
            node.binary = BINARY
            node.initialize(self.admin)
            while not self.change_member("POST", "/v1/members", node.build_member("writer")):
                pass
            self.log_event(f"enrolled {node}")
            self.start_node(node)
            self.devices.append(node)

    def change_hub_role(self, node):
        with self.hub_lock:
            if node is self.admin or node.binary != BINARY or not self.wait_for_hubs():
                return
            if node in self.hubs and len(self.hubs) > 3:
                self.change_member("POST", "/v1/members?demote=true", node.build_member("writer"))
            elif node in self.devices and len(self.hubs) < 5:
                self.change_member("POST", "/v1/members", node.build_member("writer", "confirmer"))
            members = wait_until(lambda: self.admin.get_members(view="confirmed"), "the members")
            nodes = self.hubs + self.devices
            self.hubs = [node for node in nodes if "confirmer" in members.get(node.name, {}).get("roles", [])]
            self.devices = [node for node in nodes if node not in self.hubs]
            self.log_event(f"hubs: {self.hubs}")

    def remove_node(self, node):
        if node in self.devices and len(self.removed_nodes) < 2:
            self.devices.remove(node)
            self.removed_nodes.append(node)
            pairs = {pair for peer in self.cluster.nodes for pair in [(node, peer), (peer, node)]}
            self.cluster.network.blocked |= pairs
            self.sleep_randomly(0, 15)
            while not self.change_member("DELETE", f"/v1/members/{node.name}"):
                pass
            self.sleep_randomly(0, 30)
            self.cluster.network.blocked -= pairs

    def split_network(self, _):
        groups = {node: self.random.randrange(3) for node in self.cluster.nodes}
        pairs = {(a, b) for a in groups for b in groups if groups[a] != groups[b]} - self.cluster.network.blocked
        self.cluster.network.blocked |= pairs
        self.sleep_randomly(4, 20)
        self.cluster.network.blocked -= pairs

    def run_clone(self, node):
        """Runs a copy of the device `node` beside it, and writes on the copy."""
        if node in self.hubs:
            return
        clone = MeshNode(self.cluster, f"{node}-clone-{time.monotonic_ns()}", self.random.choice([node.site, "clones"]))
        clone.binary, clone.token, clone.disk_epoch = node.binary, node.token, 0
        node.stop_process(signal.SIGKILL)
        shutil.copytree(node.directory, clone.directory)
        self.start_node(node)
        addresses = [f"--listen=127.0.0.1:{clone.peer_port}", f"--api=127.0.0.1:{clone.api_port}"]
        try:
            clone.start_process(
                *addresses, f"--site={clone.site}", peers=[n for n in self.cluster.nodes if n is not node]
            )
            for index in range(10):
                self.record_receipt(
                    clone, clone.send_value("clone", f"{clone}-{index}", wait="confirmed", timeout_ms=1000)[1]
                )
                self.sleep_randomly(0, 1)
        finally:
            clone.stop_process(signal.SIGKILL)
            shutil.rmtree(clone.directory)

    def raise_rules(self, node):
        if node in self.hubs and node.binary != BINARY:
            node.stop_process(signal.SIGKILL)
            node.binary = BINARY
            self.start_node(node)
        with contextlib.suppress(*REQUEST_ERRORS):
            self.log_event(f"rules upgrade: {self.admin.send_request('POST', '/v1/rules/upgrade')}")

    def run_faults(self):
        weights = {"kill_node": 8, "pause_node": 1, "isolate_node": 4, "fill_disk": 2, "replace_disk": 3}
        weights |= {
            "enrol_node": 1,
            "change_hub_role": 1.5,
            "remove_node": 0.7,
            "raise_rules": 4 * bool(OPTIONS.upgrade_from),
        }
        weights |= {"split_network": 1, "run_clone": 0.7}
        weights = {name: weight for name, weight in weights.items() if name not in OPTIONS.skip.split(",")}
        while self.is_running:
            self.sleep_randomly(0.3, 2)
            node = self.random.choice(self.hubs + self.devices * 2)
            if node in self.busy_nodes or node in self.hubs and self.busy_nodes & set(self.hubs):
                continue
            self.busy_nodes.add(node)
            node.fault_thread = threading.current_thread()
            name = self.random.choices(list(weights), list(weights.values()))[0]
            self.check_process(node)
            self.log_event(f"{name} {node}")
            try:
                getattr(self, name)(node)
            except Exception:
                self.log_event(f"harness error in {name}: {traceback.format_exc()}")
            self.log_event(f"  end of {name} {node}")
            self.busy_nodes.discard(node)

    def check_process(self, node):
        if node.process and node.process.poll() is not None:
            self.add_violation(f"{node} exited with {node.process.returncode}: {node.log_path.read_text()[-600:]}")
            self.start_node(node)

    def has_converged(self):
        nodes = self.hubs + self.devices
        statuses = [node.get_status() for node in nodes]
        lengths = {status[field] for status in statuses for field in ["length", "confirmed_length"]}
        is_current = all(status["confirmer_state"] == "current" for status in statuses[: len(self.hubs)])
        return (
            len(lengths) == 1 and is_current and len({node.get_json("/v1/digest")["view_hash"] for node in nodes}) == 1
        )

    def list_entries(self, node):
        items, position = [], 0
        while True:
            page = self.admin.get_body(f"/v1/history?writer={node.public_key}&limit=10000&from={position}", 60)
            items += page["items"]
            if page.get("next") is None:
                return items
            position = page["next"]

    def check_writes(self, node):
        items = [item for item in self.list_entries(node) if "value" in (item.get("operation") or {})]
        items_by_id = {item["id"]: item for item in items}
        counts = collections.Counter(item["operation"]["value"] for item in items if item["outcome"] == "applied")
        problems, last_positions = collections.defaultdict(list), {}
        for write in (write for write in self.writes if write["node"] is node):
            if counts[write["value"]] > write.get("may_be_saved", False):
                problems["applied too often"].append(write)
            if "id" not in write:
                continue
            item, is_on_disk = items_by_id.get(write["id"]), write["disk_epoch"] == node.disk_epoch
            if not item:
                if is_on_disk or write["id"] in self.receipts:
                    problems["not in the order"].append(write)
                continue
            if item["operation"]["value"] != write["value"]:
                problems["another operation"].append(write)
            if item["outcome"] != "applied" and item["reason"] not in ("duplicate", "writer_revoked"):
                problems[f"rejected as {item['reason']}"].append(write)
            if item["position"] < last_positions.get(write["disk_epoch"], 0) and write["disk_epoch"] == 0:
                problems["misordered"].append(write)
            last_positions[write["disk_epoch"]] = item["position"]
            self.record_receipt(self.admin, {**item, "status": "confirmed"})
            receipt = node.find_receipt(write["id"])
            self.record_receipt(node, receipt)
            if receipt.get("status") != "confirmed" and (is_on_disk or node not in self.removed_nodes):
                problems[f"own receipt is {receipt.get('status') or receipt['error']['code']}"].append(write)
        for problem, writes in problems.items():
            self.add_violation(f"{node}: {len(writes)} writes: {problem}, first {writes[0]}")

    def run(self):
        roles = {node: ("writer", "confirmer") for node in self.hubs[1:]} | dict.fromkeys(self.devices, ("writer",))
        self.cluster.start_database(self.admin, roles, "--period-entries", "100000")
        shorten_generations(self.admin, OPTIONS.generation)
        threads = [threading.Thread(target=self.run_client, args=[node]) for node in self.cluster.nodes[1:]]
        threads += [threading.Thread(target=target) for target in [self.run_filler, *[self.run_faults] * 4]]
        for thread in threads:
            thread.start()
        time.sleep(OPTIONS.seconds)
        self.is_running = False
        for thread in threads:
            thread.join()
        self.cluster.network.heal_partitions()
        nodes = self.hubs + self.devices + self.removed_nodes
        for node in nodes:
            self.check_process(node)
            if node.binary != BINARY:
                node.binary = BINARY
                restart_node(node)
        self.log_event(f"faults have stopped; hubs {self.hubs}, removed {self.removed_nodes}, {self.response_counts}")
        if not poll_until(self.has_converged, 120, 1):
            self.add_violation("no convergence within 120 s")
        self.log_event("checking")
        time.sleep(20)
        for node in nodes:
            self.check_process(node)
            self.log_event(f"{node.describe_status()} pruned: {is_pruned(node)}")
            if node is not self.admin:
                self.check_writes(node)
        if self.violations and os.environ.get("KUMO_KEEP_DIRECTORY"):
            for node in nodes:
                (self.cluster.root / f"{node}.status").write_text(json.dumps(node.get_status(), indent=1))
                node.stop_process(signal.SIGKILL)
                shutil.copytree(node.directory, self.cluster.root / node.label)
        self.log_event(f"directory: {self.cluster.root}")
        return self.violations


run_mesh_scenario(lambda cluster: RandomRun(cluster).run())
