"""Splits an aged database by a takeover, runs random procedures on both chains, and merges them as the manual says.

Usage: python3 -m fault_tests.chain_recovery.random_merge --seed 1 [--before NAME,...] [--lost NAME,...] [--chosen NAME,...] [--after NAME,...]
"""

import argparse
import json
import random
import shutil
import signal
import subprocess
import time

from fault_tests.harness.aging import prune_history, retire_logs, shorten_generations, write_filler_entries
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.waiting import poll_until

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
for option in ["--before", "--lost", "--chosen", "--after", "--keeps"]:
    parser.add_argument(option)
parser.add_argument("--kills", action="store_true", help="kill the hub during the merge, and each `recover follow`")
OPTIONS = parser.parse_args()
EVENTS = ["fill", "retire", "retire", "prune", "enrol", "add_hub", "remove", "set_period", "wipe", "restart"]


class Side:
    def __init__(self, cluster, label):
        self.hub = cluster.create_node(f"hub-{label}")
        self.devices = [cluster.create_node(f"{label}-{index}", label) for index in range(2)]
        self.spares = [cluster.create_node(f"new-{label}-{index}", f"new-{label}-{index}") for index in range(4)]
        self.nodes, self.code = [self.hub, *self.devices, *self.spares], None

    def list_running_nodes(self):
        return [node for node in self.nodes if node.process]


class Merge:
    def __init__(self, cluster):
        self.cluster, self.random, self.writes = cluster, random.Random(OPTIONS.seed), []
        self.old, self.new = Side(cluster, "old"), Side(cluster, "new")
        self.removable_nodes = [cluster.create_node(f"unused-{index}") for index in range(4)]

    def send_write(self, node, key, query=""):
        operation = {"type": "stock.receive", "site": "depot", "item": key, "quantity": 1}
        return node.send_request("POST", f"/v1/operations{query}", operation, {"Idempotency-Key": key})[1]

    def write_values(self, nodes, query="?wait=confirmed"):
        for node in nodes:
            receipt = self.send_write(node, key := f"write-{len(self.writes)}", query)
            if "id" not in receipt:
                raise RuntimeError(f"{node} refused a write: {receipt}")
            self.writes.append((node, key, receipt["id"]))

    def run_events(self, side, names):
        hub = side.hub
        for name in names:
            if name == "fill":
                write_filler_entries(hub, 210000)
                time.sleep(2)
            elif name == "prune":
                prune_history(self.cluster, hub, side.devices, hub.get_status()["confirmed_length"])
            elif name == "retire":
                retire_logs(self.cluster, side.devices[0])
            elif name in ("enrol", "add_hub"):
                node = side.spares.pop()
                node.initialize(hub)
                if side.code:
                    node.run_command("recover", "accept", side.code, "--yes")
                hub.set_roles(node, "writer")
                node.start_process()
                node.wait_until_ready()
                if name == "add_hub":
                    hub.set_roles(node, "writer", "confirmer")
            elif name == "remove":
                hub.send_request("DELETE", f"/v1/members/{self.random.choice(self.removable_nodes)}")
            elif name == "set_period":
                hub.send_request("PUT", "/v1/periods", {"period_entries": self.random.randint(1, 9) << 24})
            elif name == "wipe":
                side.devices[1].stop_process(signal.SIGKILL)
                shutil.rmtree(side.devices[1].directory / "data")
                side.devices[1].start_process()
            elif name == "restart":
                restart_node(hub)
            self.cluster.wait_until_synchronized(hub, side.list_running_nodes())
            self.write_values(side.list_running_nodes())

    def run_command(self, node, *arguments):
        result = node.run_command(*map(str, arguments), check=False)
        if result.returncode or "arning" in result.stdout or "left out" in result.stdout:
            print(f"{node} {arguments[:2]}: {result.returncode} {result.stdout[-700:]} {result.stderr[-700:]}")
        return result.returncode == 0

    def interrupt_command(self, node, *arguments):
        """Kills the command, and `node` if it runs, at up to three random times."""
        for _ in range(3 * OPTIONS.kills):
            command = [node.binary, *map(str, arguments)]
            options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            process = subprocess.Popen(command, env=node.build_environment(), **options)
            time.sleep(self.random.uniform(0.02, 1) ** 2 * 2)
            was_running = bool(node.process)
            node.stop_process(signal.SIGKILL)
            process.kill()
            process.wait()
            if was_running or self.random.random() < 0.3:
                node.start_process()
                time.sleep(1)
            if not was_running:
                node.stop_process(signal.SIGKILL)

    def run(self):
        plan = {}
        for phase, count in [("before", 2), ("lost", 3), ("chosen", 3), ("after", 2)]:
            names = getattr(OPTIONS, phase)
            plan[phase] = (
                self.random.sample(EVENTS, self.random.randint(0, count)) if names is None else names.split(",")
            )
        keeps = OPTIONS.keeps or self.random.choice(["old", "new"])
        print(*(f"--{phase}={','.join(names)}" for phase, names in plan.items()), f"--keeps={keeps}", flush=True)
        cluster, old, new = self.cluster, self.old, self.new
        roles = dict.fromkeys(old.devices + new.devices, ("writer",)) | {new.hub: ("writer", "admin")}
        cluster.start_database(old.hub, roles)
        for node in self.removable_nodes:
            node.initialize(old.hub)
            old.hub.set_roles(node, "writer")
        shorten_generations(old.hub, 2)
        self.write_values(roles)
        self.run_events(old, plan["before"])
        old.hub.set_roles(new.hub, "writer", "admin", "confirmer")
        old.hub.set_roles(new.hub, "writer", "admin", demote="true")
        cluster.wait_until_synchronized(old.hub, new.list_running_nodes())
        time.sleep(1)
        cluster.network.partition_nodes(old.nodes, new.nodes)
        new.hub.stop_process()
        result = new.hub.run_command("recover", "takeover", "--confirmer", new.hub.name, "--yes", "--json")
        new.code = json.loads(result.stdout)["code"]
        new.hub.start_process()
        for node in new.devices:
            node.run_command("recover", "accept", new.code, "--yes")
            restart_node(node)
        if not poll_until(lambda: new.hub.get_status()["quorum"], 5):
            new.hub.run_command("confirmer", "trust-disk", "--accept-data-loss")
        chosen, lost = (old, new) if keeps == "old" else (new, old)
        for side, phase in [(lost, "lost"), (chosen, "chosen")]:
            self.write_values(side.list_running_nodes())
            self.run_events(side, plan[phase])
        lost_nodes = lost.list_running_nodes()
        cluster.network.partition_nodes(lost.devices[:1], lost.nodes)
        self.write_values(lost.devices[:1], "")
        if self.random.random() < 0.5:
            print("the chains meet")
            cluster.network.heal_partitions()
            time.sleep(6)
            self.write_values(lost.devices + chosen.devices, "")
        paths = [cluster.root / f"{node}.kumo" for node in lost_nodes]
        for node, path in zip(lost_nodes, paths):
            self.run_command(node, "bundle", "export", path)
        for node in lost_nodes:
            node.stop_process()
        cluster.network.heal_partitions()
        for node in cluster.nodes:
            if node.directory.exists():
                node.run_command("recover", "accept", new.code, "--yes")
        restart_node(chosen.hub)
        time.sleep(2)
        self.interrupt_command(chosen.hub, "recover", "choose-chain", *paths, "--yes")
        if not self.run_command(chosen.hub, "recover", "choose-chain", *paths, "--yes"):
            return ["choose-chain failed"]
        self.run_events(chosen, plan["after"])
        violations = []
        for node in lost_nodes:
            arguments = ["recover", "follow", "--peer", f"127.0.0.1:{chosen.hub.peer_port}", "--yes"]
            self.interrupt_command(node, *arguments)
            if self.run_command(node, *arguments):
                node.start_process()
            else:
                violations.append(f"follow failed on {node}")
        nodes = chosen.list_running_nodes() + lost.list_running_nodes()
        cluster.wait_until_synchronized(chosen.hub, nodes)
        self.write_values(nodes)
        time.sleep(3)
        for node, key, entry_id in (write for write in self.writes if write[0].process):
            expected = chosen.hub.find_receipt(entry_id)
            if not poll_until(lambda: node.find_receipt(entry_id).get("position") == expected["position"], 3):
                violations.append(f"{node} has {node.find_receipt(entry_id)}; the hub has {expected}")
            if "id" not in (retry := self.send_write(node, key, "?wait=confirmed")):
                violations.append(f"{node} refused the retry of {key}: {retry}")
        cluster.wait_until_synchronized(chosen.hub, nodes)
        for node, key, entry_id in self.writes:
            if (row := chosen.hub.get_stock_row("depot", key))["quantity"] != 1:
                violations.append(f"{key} of {node} has the row {row}")
        if not poll_until(lambda: len({json.dumps(node.get_body("/v1/digest")) for node in nodes}) == 1, 20):
            violations.append("the digests differ")
        for node in nodes:
            if node.get_status()["problems"]:
                print(node.describe_status())
        return violations[:6]


run_mesh_scenario(lambda cluster: Merge(cluster).run())
