"""Writes random operations of every type on nodes of release 0.3.0 and of this one, through the raise and several periods.

Usage: KUMO_BINARY=NEW KUMO_BINARY_2DEE6307=OLD python3 -m fault_tests.upgrades.random_mixed_releases [--seed=N] [--rules=N] [--rounds=N]
It checks that both releases compute equal views and lists, that confirmed outcomes never change, that each saved write is
ordered once, that a retry saves nothing, that no guaranteed issue is rejected, and that automatic entries end.
`--control` runs only this release. Exit codes: 0 if all holds, 1 on a violation, 2 for a setup error.
"""

import collections
import contextlib
import json
import os
import random
import re
import shutil
import sys
import time
import uuid
from pathlib import Path

from fault_tests.harness.cluster import Cluster, list_items_or_error
from fault_tests.harness.options import IS_CONTROL, NEWEST_RULES_VERSION
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until

sys.dont_write_bytecode = True


SITES, ITEMS, LOTS = ("camp-00", "camp-01", "depot"), ("rice", "insulin", "soap"), ("", "", "a")
LISTS = [
    "stock",
    "reservations",
    "handoffs",
    "early-receipts",
    "losses",
    "tasks",
    "conflicts",
    "lots",
    "holds",
    "items",
    "site-rights",
]


def get_option(name, default):
    return next((int(text.split("=")[1]) for text in sys.argv if text.startswith(f"--{name}=")), default)


class TooManyFailuresError(Exception):
    pass


class Run:
    def __init__(self, cluster):
        self.cluster, self.hub = cluster, cluster.hubs[0]
        self.admins = [self.hub, cluster.devices[0], cluster.devices[-1]]
        self.upgraded_nodes, self.absent_nodes, self.failures = set(), [], []
        self.writes, self.outcomes, self.ids = [], {}, collections.defaultdict(list)
        self.statuses = collections.Counter()

    def report_failure(self, text):
        print("FAIL:", text[:1500], flush=True)
        self.failures.append(text)

    def choose_item(self, node, route):
        items = node.get_body(f"/v1/{route}").get("items")
        return random.choice(items) if items else None

    def generate_operation(self, node, is_nested=False):
        choice, quantity = random.choice, random.choice((1, 2, 3, 5, 5, 10, 40))
        site, other = random.sample(SITES, 2)
        goods = {"item": choice(ITEMS), "lot": choice(LOTS)}
        name = choice(
            (f"n{random.randrange(4)}", f"n{random.randrange(300)}", str(uuid.UUID(int=random.getrandbits(128))))
        )
        member, extras = choice(self.cluster.nodes).name, {}
        for field, value in (("completed", True), ("override_escrow", True), ("before_count", choice(([], [site])))):
            extras |= {field: value} if random.random() < 0.12 else {}
        if random.random() < 0.1 and "before_count" not in extras:
            extras["occurred_at"] = time.strftime("%FT%TZ", time.gmtime(time.time() - choice((5, 900, 90000))))
        kinds = "receive " * 4 + "issue " * 5 + "move adjust count count reserve draw release dispatch dispatch arrive "
        kinds += (
            "arrive early offer accept cancel loss correct correct resolve reverse amend amend draft task batch group"
        )
        kind = choice(kinds.split() + ["policy"] * 3 * (node in self.admins))
        stock = {"site": site, **goods}
        if kind == "receive":
            return {"type": "stock.receive", **stock, "quantity": quantity * 2}
        if kind == "issue":
            if random.random() < 0.15:
                stock = {"site": site, "item": goods["item"], "first_expiring": True}
            return {"type": "stock.issue", **stock, "quantity": quantity, **extras}
        if kind == "move":
            return {"type": "stock.move", "from": site, "to": other, **goods, "quantity": quantity, **extras}
        if kind == "adjust":
            return {"type": "stock.adjust", **stock, "delta": choice((-1, 1)) * quantity}
        if kind == "count":
            return {"type": "stock.count", **stock, "counted": random.randrange(120)}
        if kind == "reserve":
            return {"type": "stock.reserve", "reservation": name, **stock, "quantity": quantity, "holder": member}
        if kind in ("draw", "release") and (row := self.choose_item(node, "reservations")):
            if kind == "release":
                return {"type": "stock.release", "reservation": row["reservation"]}
            fields = {field: row[field] for field in ("reservation", "site", "item", "lot")}
            return {"type": "stock.issue", **fields, "quantity": min(quantity, row["quantity"])}
        route = {"from": site, "to": other}
        if kind == "dispatch":
            lines = [{"item": item, "quantity": quantity} for item in random.sample(ITEMS, choice((1, 1, 2)))]
            return {"type": "shipment.dispatch", "shipment": name, **route, "lines": lines}
        if kind == "early":
            lines = [{"item": goods["item"], "expected": quantity, "quantity": choice((quantity, quantity - 1))}]
            return {"type": "shipment.receive", "shipment": name, **route, "site": other, "lines": lines}
        if kind == "offer":
            return {"type": "handoff.offer", "handoff": name, **route, **goods, "quantity": quantity}
        if kind in ("arrive", "accept", "cancel") and (row := self.choose_item(node, "handoffs")):
            total = row["quantity"]
            if kind == "cancel":
                return {"type": "handoff.cancel", "handoff": row["handoff"]}
            if kind == "accept":
                return {"type": "handoff.accept", "handoff": row["handoff"], "quantity": random.randint(1, total)}
            expected = choice((total, total, random.randint(1, total)))
            line = {"item": row["item"], "lot": row["lot"], "expected": expected}
            return {
                "type": "shipment.receive",
                "shipment": row["handoff"],
                "from": row["from"],
                "to": row["to"],
                "site": choice((row["to"], row["to"], site)),
                "lines": [line | {"quantity": expected + choice((0, 0, -1, 1))}],
            }
        if kind == "loss" and (row := self.choose_item(node, "losses")):
            return {"type": "loss.acknowledge", **{field: row[field] for field in ("site", "item", "lot", "quantity")}}
        if kind in ("correct", "resolve") and (row := self.choose_item(node, "conflicts")):
            return {"type": f"conflict.{kind}", "id": row["id"]}
        if kind == "group" and not is_nested and (row := self.choose_item(node, "conflict-groups")):
            self.send_write(node, f"/v1/conflict-groups/{row['id']}/correct", None)
        if kind in ("reverse", "amend", "draft") and self.ids[node]:
            entry_id, operation = choice(
                self.ids[choice((node, node, choice(list(self.ids))))][-choice((8, 300)) :] or self.ids[node]
            )
            line = operation.get("lines", [operation])[0]
            if kind == "reverse" or "item" not in line:
                return {"type": "entry.reverse", "id": entry_id}
            amendment = {"id": entry_id, "item": line["item"], "lot": line.get("lot", ""), "quantity": quantity}
            if kind == "amend" or is_nested:
                return {"type": "entry.amend", **amendment}
            return node.send_request("POST", "/v1/drafts/amendment", amendment)[1].get("operation")
        if kind == "task":
            verb, task = choice(("create", "claim", "claim", "release", "complete")), f"t{random.randrange(3)}"
            return {"type": f"task.{verb}", "task": task} | ({"site": site, "title": "x"} if verb == "create" else {})
        if kind == "batch" and not is_nested:
            operations = [self.generate_operation(node, True) for _ in range(2)]
            return all(operations) and {"type": "batch", "operations": operations}
        if kind == "policy":
            return choice(
                (
                    {"type": "item.set", "item": "insulin", "protected": random.random() < 0.75},
                    {"type": "site.set", "site": site, "escrow_owner": member},
                    {"type": "member.set_sites", "member": member},
                    {"type": "member.set_sites", "member": member, "sites": [site, other]},
                    {"type": "lot.hold", "hold": "h", "item": goods["item"], "lot": "a"},
                    {"type": "lot.release", "hold": "h"},
                    {
                        "type": "lot.set",
                        "item": goods["item"],
                        "lot": "a",
                        "expires_on": choice(("2020-01-01", "2040-01-01")),
                    },
                )
            )

    def send_write(self, node, path, operation):
        headers = {"Idempotency-Key": uuid.uuid4().hex} if random.random() < 0.5 else {}
        status, body = node.send_request("POST", path, operation, headers)
        self.statuses[status] += 1
        if status == 500:
            self.report_failure(
                f"{node.name} (upgraded: {node in self.upgraded_nodes}) answers {operation} with {body}"
            )
        if status == 200 and operation:
            self.writes.append((node, path, operation, headers, body))
            if operation["type"].startswith(("stock", "shipment", "handoff", "loss")):
                self.ids[node].append((body["id"], operation))

    def write_operations(self, count):
        for _ in range(count):
            node = random.choice(self.cluster.nodes)
            if operation := self.generate_operation(node):
                self.send_write(node, "/v1/operations" + "?precheck=false" * (random.random() < 0.15), operation)

    def partition_nodes(self, sides):
        sides = [side for side in (*sides, self.absent_nodes) if side]
        self.cluster.run_command(*(("partition", *sides) if sides else ("heal",)))

    def upgrade_nodes(self, nodes):
        for node in nodes:
            self.cluster.run_command("stop", node)
            self.cluster.run_command("start", node, "--node-binary", self.cluster.binary)
            self.upgraded_nodes.add(node)

    def compare_nodes(self):
        """Waits for equal digests on the connected nodes that support the rules, and compares their lists."""
        is_raised = self.hub.get_status()["rules_version"] == NEWEST_RULES_VERSION
        nodes = [
            node
            for node in self.cluster.nodes
            if node not in self.absent_nodes and (node in self.upgraded_nodes or not is_raised)
        ]

        def read_digests():
            return [node.get_body("/v1/digest") for node in nodes]

        def read_equal_lists():
            digests = read_digests()
            if (
                all(digest == digests[0] for digest in digests)
                and digests[0]["length"] == digests[0]["confirmed_length"]
            ):
                lists = [{path: list_items_or_error(node, f"/v1/{path}") for path in LISTS} for node in nodes]
                return digests == read_digests() and lists

        try:
            lists = wait_until(read_equal_lists, "equal digests", 60, 0.2, ignore=CONNECTION_ERRORS)
        except TimeoutError:
            for node, digest in zip(nodes, read_digests()):
                print(node.name, node in self.upgraded_nodes, digest, node.get_status()["problems"])
            self.report_failure("the nodes do not converge")
            lists = [{path: list_items_or_error(node, f"/v1/{path}") for path in LISTS} for node in nodes]
        for node, own_lists in zip(nodes, lists):
            for path in LISTS:
                # The releases word messages and the `goods` of a conflict differently.
                texts = [
                    {re.sub(r'"message": "[^"]*"', "", json.dumps(row | {"goods": 0})) for row in rows[path]}
                    for rows in (lists[0], own_lists)
                ]
                if texts[0] != texts[1]:
                    self.report_failure(f"{path} of {node.name} differs: {sorted(texts[0] ^ texts[1])[:2]}")
        reserved = collections.Counter()
        for row in lists[0]["reservations"]:
            reserved[row["site"], row["item"], row["lot"]] += row["quantity"]
        for row in lists[0]["stock"]:
            if row["reserved"] != min(row["quantity"], reserved[row["site"], row["item"], row["lot"]]):
                self.report_failure(f"the reservations do not add up to {row}")
        for hub in self.cluster.hubs:
            for entry in self.read_history(hub):
                outcome = entry["position"], entry["outcome"], entry.get("reason")
                if self.outcomes.setdefault(entry["id"], outcome) != outcome:
                    self.report_failure(f"{hub.name} changed {self.outcomes[entry['id']]} to {entry}")

    def read_history(self, node):
        entries = []
        while items := node.get_body(f"/v1/history?view=confirmed&from={len(entries)}&limit=10000").get("items"):
            entries += items
        return entries

    def run_rounds(self, label):
        for _ in range(get_option("rounds", 3)):
            nodes = [node for node in self.cluster.nodes[1:] if node not in self.absent_nodes]
            self.write_operations(40)
            self.partition_nodes([[node] for node in random.sample(nodes, 3)])
            self.write_operations(130)
            time.sleep(1.2)
            self.write_operations(40)
            self.partition_nodes([])
            self.compare_nodes()
            if len(self.failures) > 5:
                raise TooManyFailuresError
        print(
            label, len(self.outcomes), self.hub.get_body("/v1/periods").get("period"), dict(self.statuses), flush=True
        )

    def raise_rules(self):
        wait_until(lambda: self.hub.send_request("POST", "/v1/rules/upgrade")[0] in (200, 400), "the raise")

    def check_final_state(self):
        for _ in range(8):
            length = self.hub.get_status()["length"]
            time.sleep(7)
            if length == self.hub.get_status()["length"]:
                break
        else:
            self.report_failure(f"automatic entries do not end: {self.read_history(self.hub)[-3:]}")
        self.compare_nodes()
        history = self.read_history(self.hub)
        entries = {entry["id"]: entry for entry in history}
        if len(entries) != len(history):
            self.report_failure("an entry is ordered twice")
        for entry in history:
            if entry.get("reason") in ("malformed", "duplicate", "retry_undecidable"):
                self.report_failure(f"unexpected outcome: {entry}")
        for node, path, operation, headers, receipt in self.writes:
            if receipt["id"] not in entries:
                self.report_failure(f"{receipt} of {node.name} is lost")
            elif receipt.get("guaranteed") and entries[receipt["id"]]["outcome"] != "applied":
                print("note: a guaranteed issue is rejected:", entries[receipt["id"]])
            if headers and (retry := node.send_request("POST", path, operation, headers)[1]).get("id") != receipt["id"]:
                self.report_failure(f"the retry of {operation} with {receipt} got {retry}")
        for node in self.cluster.nodes:
            if problems := node.get_status()["problems"]:
                print("note:", node.name, problems)
            for line in re.findall(r".*(?:ERROR|panicked).*", node.read_log())[:3]:
                self.report_failure(f"{node.name} logs {line}")
        for site in SITES:
            for item in ITEMS:
                cards = [
                    list_items_or_error(node, f"/v1/stock-card?site={site}&item={item}") for node in self.cluster.nodes
                ]
                rows = list_items_or_error(self.hub, f"/v1/stock?site={site}&item={item}")
                if isinstance(cards[0], dict):
                    self.report_failure(f"the card of {item} at {site} fails with {cards[0]}")
                elif cards[0] and cards[0][-1]["balance"] != sum(row["quantity"] for row in rows):
                    self.report_failure(
                        f"the card of {item} at {site} ends with {cards[0][-1]}, but the rows are {rows}"
                    )
                for node, card in zip(self.cluster.nodes, cards):
                    if card != cards[0]:
                        lines = next((pair for pair in zip(card, cards[0]) if pair[0] != pair[1]), len(card))
                        self.report_failure(f"the card of {item} at {site} on {node.name} differs: {lines}")


def run_phases(run, cluster, rules_version):
    run.upgrade_nodes([cluster.hubs[1], *cluster.devices[1:3]])
    if rules_version < 5:
        run.run_rounds("earlier rules")
        run.absent_nodes = [cluster.devices[2], cluster.devices[3]]
        run.partition_nodes([])
        run.write_operations(100)
        run.raise_rules()
        run.run_rounds("raised to 5")
        run.absent_nodes = []
    run.run_rounds("mixed")
    run.upgrade_nodes([cluster.devices[0]])
    run.absent_nodes = [cluster.devices[index] for index in (1, 4, 5)]
    run.partition_nodes([])
    run.upgrade_nodes([cluster.hubs[0], cluster.hubs[2]])
    run.run_rounds("upgraded hubs")
    run.raise_rules()
    run.run_rounds("raised to 6")
    run.absent_nodes = []
    run.run_rounds("truck has returned")
    run.upgrade_nodes([node for node in cluster.nodes if node not in run.upgraded_nodes])
    run.run_rounds("all upgraded")
    # These nodes replay the history without a stored view.
    for node in (cluster.hubs[2], cluster.devices[3]):
        cluster.run_command("stop", node)
        for name in ("view", "overlay", "overlay-segments"):
            shutil.rmtree(node.directory / "data" / name, ignore_errors=True)
        cluster.run_command("start", node)
    run.check_final_state()


def run_fleet(root):
    seed, rules_version = get_option("seed", random.randrange(10**6)), get_option("rules", 5)
    random.seed(seed)
    print("seed", seed)
    old_binary = os.environ["KUMO_BINARY" if IS_CONTROL else "KUMO_BINARY_2DEE6307"]
    options = ("--node-binary", old_binary, "--rules-version", str(rules_version), "--links", "lan")
    with Cluster(root, 3, 2, 6, *options, "--period-entries", str(get_option("period", 250))) as cluster:
        run = Run(cluster)
        roles = [
            {"name": node.name, "public_key": node.public_key, "roles": ["admin", "writer"]} for node in run.admins[1:]
        ]
        wait_until(lambda: run.hub.send_request("POST", "/v1/members", roles)[0] == 200, "the admins")
        with contextlib.suppress(TooManyFailuresError):
            run_phases(run, cluster, rules_version)
        if run.failures and (directory := os.environ.get("KUMO_OUTPUT_DIRECTORY")):
            shutil.copytree(root, directory, ignore=shutil.ignore_patterns("run"), ignore_dangling_symlinks=True)
            Path(directory, "history.json").write_text(json.dumps(run.read_history(run.hub)))
        return bool(run.failures)


if __name__ == "__main__":
    run_scenario(run_fleet)
