"""Runs random operator's procedures during two tablets' absence, and checks that their backlogs are confirmed afterwards.

Usage: python3 -m fault_tests.promise_check.random_absence --seed 1 [--events NAME,...] [--route relay|hub|bundle] [--upgrade-from OLD_BINARY]
"""

import argparse
import random
import re
import shutil
import signal
import time

from fault_tests.harness.aging import prune_history, retire_logs, shorten_generations, write_filler_entries
from fault_tests.harness.deployment import restart_node
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import BINARY
from fault_tests.harness.waiting import poll_until, wait_until

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--events")
parser.add_argument("--route")
parser.add_argument("--upgrade-from")
parser.add_argument("--starts", type=int, default=2, help="the offline process starts of each tablet")
parser.add_argument("--entries", type=int, default=1, help="the offline writes of each start")
OPTIONS = parser.parse_args()
EVENTS = ["fill", "fill", "retire", "retire", "replace_hub", "replace_hub", "take_over", "remove", "readmit", "prune"]
EVENTS += ["readmit_relay", "wipe_relay", "add_hub"]


class Absence:
    def __init__(self, cluster):
        self.cluster, self.random = cluster, random.Random(OPTIONS.seed)
        self.hubs, self.other = [cluster.create_node("hub-0")], cluster.create_node("other", "south")
        self.spare_hubs = [cluster.create_node(f"hub-{index}") for index in range(5, 0, -1)]
        self.tablets = [cluster.create_node(f"tablet-{index}", "north") for index in range(2)]
        self.relay, self.is_removed, self.code = cluster.create_node("relay", "north"), False, None

    def list_running_nodes(self):
        return [node for node in self.cluster.nodes if node.process]

    def join_node(self, node):
        node.initialize(self.other)
        if self.code:
            node.run_command("recover", "accept", self.code, "--yes")
        self.hubs[0].set_roles(node, "writer")
        node.start_process()
        self.cluster.wait_until_synchronized(self.hubs[0], [node])

    def run_event(self, name):
        hub = self.hubs[0]
        if name == "fill":
            write_filler_entries(hub, 210000)
            time.sleep(2)
        elif name == "prune":
            prune_history(self.cluster, hub, [self.other], hub.get_status()["confirmed_length"])
        elif name == "retire":
            retire_logs(self.cluster, self.other)
        elif name == "enrol_relay":
            self.join_node(self.relay)
        elif name in ("replace_hub", "add_hub"):
            self.join_node(new_hub := self.spare_hubs.pop())
            hub.set_roles(new_hub, "writer", "confirmer", "admin")
            self.hubs.append(new_hub)
            if name == "replace_hub":
                wait_until(lambda: new_hub.send_request("DELETE", f"/v1/members/{hub}")[0] in (200, 404), "the removal")
                self.hubs.pop(0).stop_process(signal.SIGKILL)
        elif name == "take_over":
            self.join_node(new_hub := self.spare_hubs.pop())
            hub.set_roles(new_hub, "writer", "confirmer", "admin")
            self.cluster.wait_until_synchronized(hub, self.list_running_nodes())
            for node in self.hubs:
                node.stop_process(signal.SIGKILL)
            time.sleep(1)
            new_hub.stop_process()
            result = new_hub.run_command("recover", "takeover", "--confirmer", new_hub.name, "--yes")
            self.code, self.hubs = re.search(r"recover accept (\S+)", result.stdout + result.stderr)[1], [new_hub]
            for node in self.list_running_nodes():
                node.run_command("recover", "accept", self.code, "--yes")
                restart_node(node)
            new_hub.start_process()
            if not poll_until(lambda: new_hub.get_status()["quorum"], 5):
                new_hub.run_command("confirmer", "trust-disk", "--accept-data-loss")
        elif name in ("remove", "readmit"):
            hub.send_request("DELETE", "/v1/members/tablet-0")
            self.is_removed = name == "remove"
            if name == "readmit":
                hub.set_roles(self.tablets[0], "writer", readmit="true")
        elif name == "readmit_relay" and self.relay.process:
            hub.send_request("DELETE", "/v1/members/relay")
            hub.set_roles(self.relay, "writer", readmit="true")
        elif name == "wipe_relay" and self.relay.process:
            self.relay.stop_process(signal.SIGKILL)
            shutil.rmtree(self.relay.directory / "data")
            self.relay.start_process()
        self.cluster.wait_until_synchronized(self.hubs[0], self.list_running_nodes())

    def carry_bundles(self):
        for tablet in self.tablets:
            export = tablet.send_request("GET", "/v1/bundle")[1]
            print("import on the hub:", self.hubs[0].send_request("POST", "/v1/bundle", export))
        self.hubs[0].send_value("imported", wait="confirmed", timeout_ms=20000)
        time.sleep(1)
        tablet = self.tablets[1]
        export = self.hubs[0].send_request(
            "GET", f"/v1/bundle?from_checkpoint={tablet.get_status()['checkpoint_count']}"
        )
        print("import on the tablet:", tablet.send_request("POST", "/v1/bundle", export[1]))

    def run(self):
        events = self.random.sample(EVENTS, self.random.randint(3, 6))
        events.insert(self.random.randint(0, len(events)), "enrol_relay")
        events = OPTIONS.events.split(",") if OPTIONS.events else events
        route = OPTIONS.route or self.random.choice(["relay", "relay", "relay", "hub", "bundle"])
        print(f"--events {','.join(events)} --route {route}", flush=True)
        cluster, hub, tablets = self.cluster, self.hubs[0], self.tablets
        for node in [hub, self.other, *tablets]:
            node.binary = OPTIONS.upgrade_from or BINARY
        cluster.start_database(hub, dict.fromkeys([self.other, *tablets], ("writer",)))
        writes = [
            (tablet, tablet.send_value("before", wait="confirmed", timeout_ms=20000)[1]["id"]) for tablet in tablets
        ]
        cluster.network.blocked |= {(source, tablet) for source in [hub, self.other] for tablet in tablets}
        writes += [(tablet, tablet.send_value("uploaded")[1]["id"]) for tablet in tablets]
        time.sleep(0.5)
        cluster.network.partition_nodes(tablets, [node for node in cluster.nodes if node not in tablets])
        for tablet in tablets * OPTIONS.starts:
            operations = [{"type": "kv.put", "key": "backlog", "value": index} for index in range(OPTIONS.entries)]
            receipts = wait_until(lambda: tablet.send_operations(operations)[1].get("items"), "a write")
            writes += [(tablet, entry_id) for entry_id in {receipts[0]["id"], receipts[-1]["id"]}]
            time.sleep(0.6 / OPTIONS.starts)
            restart_node(tablet)
        for tablet in tablets:
            tablet.stop_process()
        for node in [hub, self.other] if OPTIONS.upgrade_from else []:
            node.binary = BINARY
            restart_node(node)
        if OPTIONS.upgrade_from:
            wait_until(lambda: hub.send_request("POST", "/v1/rules/upgrade")[0] in (200, 400), "the raise")
            time.sleep(3)
        shorten_generations(hub)
        for name in events:
            self.run_event(name)
        peers = {"relay": [self.relay], "hub": self.hubs, "bundle": []}[route]
        cluster.network.blocked -= {pair for a in tablets for b in peers for pair in [(a, b), (b, a)]}
        for tablet in tablets:
            tablet.binary = BINARY
            if self.code:
                tablet.run_command("recover", "accept", self.code, "--yes")
            tablet.start_process()
            receipt = tablet.send_value("returned")[1]
            writes += [(tablet, receipt["id"])] if "id" in receipt else []
        if route == "bundle":
            time.sleep(2)
            self.carry_bundles()
            writes = [write for write in writes if write[0] is tablets[1] or not self.is_removed]

        def list_problems():
            problems = []
            for tablet, entry_id in writes:
                own, expected = tablet.find_receipt(entry_id), self.hubs[0].find_receipt(entry_id)
                fields = ["status", "position", "outcome"]
                if own.get("status") != "confirmed" or any(own[field] != expected.get(field) for field in fields):
                    problems.append(f"{tablet} has {own}; the hub has {expected}")
            return problems

        start_time = time.monotonic()
        poll_until(lambda: not list_problems(), 75, 0.5)
        print(f"waited {time.monotonic() - start_time:.0f} s")
        problems = list_problems()
        for node in self.list_running_nodes():
            if problems or node.get_status()["problems"]:
                print(node.describe_status(), [peer["name"] for peer in node.get_status()["peers"]])
        return [f"{len(problems)} of {len(writes)} receipts: {problem}" for problem in problems[:1] + problems[-1:]]


run_mesh_scenario(lambda cluster: Absence(cluster).run())
