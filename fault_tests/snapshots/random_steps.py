"""Camps on slow uplinks advance by steps while nodes fail. Views, decisions, retries, recalls and cards must stay right.

Options: --seed=N, --seconds=N, --faults=NAME,..., --old=NAME,... for nodes that start on release 0.4.0 and are upgraded
by the fault `upgrade`, and --budget=MEGABYTES for the first camp.
"""

import collections
import contextlib
import os
import random
import shutil
import signal
import threading
import time

from fault_tests.harness.aging import shorten_generations
from fault_tests.harness.api import get_common_digest
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import BINARY, OLD_BINARIES, get_option
from fault_tests.harness.scenario import check_condition, log_step, run_scenario
from fault_tests.harness.volume import flip_bit
from fault_tests.harness.waiting import CONNECTION_ERRORS, RequestError, poll_until

SEED, SECONDS = int(get_option("seed", 1)), float(get_option("seconds", 60))
FAULTS = get_option("faults", "kill,wipe,restore,cut,kill-hub,wipe-hub,damage,damage-hub,pause").split(",")
OLD_NAMES = get_option("old", "").split(",")
BUDGET_MEGABYTES = get_option("budget", None)
UPLINK_BYTES_PER_SECOND = int(get_option("rate", 40_000))
SITES = ["north", "south"]
Write = collections.namedtuple("Write", "device lot receipt loss_count")


class Run:
    def __init__(self, root):
        self.generator, self.is_stopping = random.Random(SEED), False
        self.writes, self.decisions, self.violations, self.recalled_lots = [], [], [], []
        self.loss_counts = collections.Counter()
        old_binary = OLD_BINARIES["0.4.0"]
        is_mixed = OLD_NAMES != [""]
        self.hubs = start_hubs(root, 3, old_binary if is_mixed else None)
        for hub in self.hubs:
            if is_mixed and hub.name not in OLD_NAMES:
                hub.upgrade_binary().start_process().wait_until_ready().wait_until_current()
        self.hubs[0].wait_until_ready().call_api("PUT", "/v1/periods", {"period_entries": 150_000})
        if log_count := int(get_option("generation-logs", 0)):
            shorten_generations(self.hubs[0], log_count)
        self.devices = []
        for site in SITES:
            names = [f"{site}-{index}" for index in range(3)]
            camp = [
                Node(root, n, site, binary=old_binary if n in OLD_NAMES else BINARY, uses_quic=False) for n in names
            ]
            for device in camp:
                self.hubs[0].add_member(device.initialize(self.hubs[0]), "writer")
                if BUDGET_MEGABYTES and site == SITES[0] and device.binary == BINARY:
                    device.add_setting(f"uplink_budget_mb_per_day = {float(BUDGET_MEGABYTES)}")
                options = {"bytes_per_second": UPLINK_BYTES_PER_SECOND, "has_small_buffers": True}
                device.start_process(peers=[*camp, *(device.add_proxy(hub, **options) for hub in self.hubs)])
            self.devices += camp
        for device in self.devices:
            device.wait_until_ready()
        self.hubs[0].confirm_operations(
            *(
                build_stock("receive", site, "insulin", 10_000, lot=f"L{index}x")
                for site in SITES
                for index in range(60)
            )
        )

    def write_filler(self):
        generator = random.Random(SEED)
        while not self.is_stopping:
            operations = [
                {"type": "kv.put", "key": f"filler-{generator.randrange(3000)}", "value": os.urandom(10).hex()}
                for _ in range(4000)
            ]
            operations += [build_stock("receive", site, "scarce", 2) for site in SITES]
            operations += [{"type": "kv.delete", "key": f"filler-{generator.randrange(3000)}"} for _ in range(100)]
            try:
                hub = generator.choice(self.hubs)
                hub.send_operations(operations, wait="confirmed", timeout_ms=5000)
                if generator.random() < 0.1 and len(self.recalled_lots) < 60:
                    lot = f"L{len(self.recalled_lots)}x"
                    hub.write_confirmed(
                        {"type": "lot.hold", "hold": os.urandom(4).hex(), "item": "insulin", "lot": lot}
                    )
                    self.recalled_lots.append(lot)
            except (*CONNECTION_ERRORS, RuntimeError):
                pass
            time.sleep(0.4)

    def write_on_device(self, device):
        generator, known_holds, index = random.Random(f"{SEED}{device}"), set(), 0
        loss_count = 0
        while not self.is_stopping:
            index += 1
            lot = f"{device}-{index}"
            operation = build_stock("receive", device.site, "rice", 1, lot=lot)
            start_loss_count = self.loss_counts[device]
            while not self.is_stopping:
                try:
                    status, receipt = device.send_operation(operation, key=lot, timeout_ms=1000, timeout=10)
                    if status == 200:
                        self.writes.append(Write(device, lot, receipt, start_loss_count))
                        break
                except CONNECTION_ERRORS:
                    pass
                time.sleep(0.3)
            try:
                earlier = generator.choice([write for write in self.writes if write.device is device])
                retry = build_stock("receive", device.site, "rice", 1, lot=earlier.lot)
                device.send_operation(retry, key=earlier.lot, timeout_ms=1000, timeout=10)
                wait = {"wait": "decided"} if device.binary == BINARY and generator.random() < 0.5 else {}
                claim = build_stock("issue", device.site, "scarce", 1)
                status, receipt = device.send_operation(claim, precheck="false", timeout_ms=1500, timeout=10, **wait)
                if status == 200:
                    self.decisions.append((device, receipt))
                receipt = device.get_json(f"/v1/operations/{earlier.receipt['id']}", timeout_ms=500)
                self.decisions.append((device, receipt))
                if loss_count != self.loss_counts[device]:
                    loss_count, known_holds = self.loss_counts[device], set()
                holds = device.get_status().get("reported_holds", []) + device.list_items("/v1/holds", view="confirmed")
                known_holds |= {hold["lot"] for hold in holds}
                for lot in generator.sample(sorted(known_holds), min(3, len(known_holds))):
                    issue = build_stock("issue", device.site, "insulin", 1, lot=lot)
                    status, receipt = device.send_operation(issue, timeout_ms=500, timeout=10)
                    if status == 200 and loss_count == self.loss_counts[device]:
                        log_step(f"{device} issued {lot}")
                        self.violations.append(f"{device} issued the lot {lot} after it had shown its hold: {receipt}")
            except (*CONNECTION_ERRORS, RequestError, IndexError):
                pass
            time.sleep(0.4)

    def damage_file(self, node, directory_name):
        paths = [path for path in (node.data_directory / directory_name).glob("*") if path.is_file()]
        try:
            if paths and (size := (path := self.generator.choice(sorted(paths))).stat().st_size):
                log_step(f"damaging {path.name}")
                flip_bit(path, self.generator.randrange(size))
        except FileNotFoundError:
            pass

    def inject_fault(self):
        fault, generator = self.generator.choice(FAULTS), self.generator
        node = generator.choice(self.hubs if fault.endswith("-hub") else self.devices)
        if fault == "upgrade":
            node = next((node for node in self.hubs + self.devices if node.binary != BINARY), None)
            if not node:
                return
        elif fault == "raise":
            log_step(fault, self.hubs[0].capture_command("rules", "upgrade", check=False))
            return
        elif node in self.devices and fault != "none":
            poll_until(lambda: any((node.data_directory / "steps").glob("*")), 2, 0.01)
        log_step(fault, node)
        if fault in ("kill", "kill-hub"):
            node.stop_process(signal.SIGKILL)
            time.sleep(generator.choice([0, 1, 8]))
            node.start_process()
        elif fault == "upgrade":
            node.upgrade_binary().start_process()
        elif fault in ("wipe", "wipe-hub"):
            node.stop_process(signal.SIGKILL)
            self.loss_counts[node] += 1
            node.wipe_data().start_process()
            self.loss_counts[node] += 1
            if node in self.hubs:
                node.wait_until_current()
        elif fault == "restore":
            node.stop_process(signal.SIGKILL)
            if os.path.exists(f"{node.directory}-backup"):
                self.loss_counts[node] += 1
                node.restore_backup()
                shutil.rmtree(f"{node.directory}-backup")
                node.start_process()
                self.loss_counts[node] += 1
            else:
                node.create_backup()
                node.start_process()
        elif fault == "cut":
            node.set_connected(False)
            threading.Timer(generator.choice([1, 5, 15]), node.set_connected, [True]).start()
        elif fault == "pause":
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(generator.choice([1, 6]))
            node.process.send_signal(signal.SIGCONT)
        elif fault == "damage":
            is_stopped = generator.random() < 0.5 and node.stop_process(signal.SIGKILL)
            self.damage_file(node, "steps")
            if is_stopped:
                node.start_process()
        elif fault == "demote-hub" and node is not self.hubs[0]:
            self.hubs[0].set_roles(node, "writer", demote="true")
            time.sleep(generator.choice([1, 8]))
            self.hubs[0].set_roles(node, "writer", "confirmer", "admin")
            node.wait_until_current()
        elif fault == "damage-hub":
            self.damage_file(node, "differences")

    def check_results(self):
        hub, nodes = self.hubs[0], self.hubs + self.devices
        for node in nodes:
            check_condition(node.is_running(), f"{node} runs")
        if BUDGET_MEGABYTES:
            threading.Thread(target=self.synchronize_camp, daemon=True).start()
        is_converged = poll_until(lambda: get_common_digest(nodes), 120, 0.5)
        log_step("fast-forwards:", {node: node.get_status()["counters"]["snapshot_jumps"] for node in nodes})
        check_condition(is_converged, "all nodes have equal digests")
        if not is_converged:
            for node in nodes:
                print(node.describe_status(), node.get_body("/v1/digest"))
            return
        quantities = {row["lot"]: row for row in hub.list_items("/v1/stock", item="rice")}
        repeated = [row for row in quantities.values() if row["quantity"] > 1]
        check_condition(not repeated, f"no retry counts twice: {repeated[:5]}")
        kept = [write for write in self.writes if write.loss_count == self.loss_counts[write.device]]
        lost = [write for write in kept if write.lot not in quantities]
        check_condition(not lost, f"none of {len(kept)} writes is lost: {lost[:3]}")
        decided = [(device, receipt) for device, receipt in self.decisions if receipt.get("decision")]
        early_count = sum(receipt["status"] != "confirmed" for _, receipt in decided)
        get_result = lambda receipt: [receipt.get(field) for field in ("position", "outcome", "reason")]
        wrong = [(d, r) for d, r in decided if get_result(r["decision"]) != get_result(hub.find_receipt(r["id"]))]
        check_condition(not wrong, f"{len(decided)} decisions ({early_count} early) are final: {wrong[:3]}")
        for device in self.devices:
            ids = [write.receipt["id"] for write in kept if write.device is device]
            # A device may have forgotten a log.
            ids = [entry_id for entry_id in ids if device.send_request("GET", f"/v1/operations/{entry_id}")[0] != 410]
            list_wrong = lambda: [
                i for i in ids if get_result(device.find_receipt(i)) != get_result(hub.find_receipt(i))
            ]
            is_equal = poll_until(lambda: not list_wrong(), 20)
            check_condition(is_equal, f"receipts on {device}: {[device.find_receipt(i) for i in list_wrong()[:2]]}")
            for item in ("scarce", "rice"):
                get_card = lambda node: node.list_items("/v1/stock-card", site=device.site, item=item)
                check_condition(poll_until(lambda: get_card(device) == get_card(hub), 30), f"{item} card on {device}")
            status = device.get_status()
            print(
                device,
                status["problems"],
                status["notices"],
                status.get("lag_entry_count"),
                status.get("reported_holds"),
            )
        log_step("checked")

    def synchronize_camp(self):
        device = next(device for device in self.devices if device.binary == BINARY)
        with contextlib.suppress(*CONNECTION_ERRORS):
            while True:
                device.send_request("POST", "/v1/sync")
                time.sleep(2)


def check_steps(root):
    run = Run(root)
    threads = [threading.Thread(target=run.write_filler, daemon=True)]
    threads += [threading.Thread(target=run.write_on_device, args=(device,), daemon=True) for device in run.devices]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        time.sleep(run.generator.uniform(1, 4))
        run.inject_fault()
    run.is_stopping = True
    for thread in threads:
        thread.join()
    for node in run.hubs + run.devices:
        if "raise" in FAULTS and node.binary != BINARY:
            node.upgrade_binary().start_process()
    log_step("the load has ended at", run.hubs[0].get_status()["confirmed_length"])
    run.check_results()
    for path in sorted(root.glob("*.log")):
        check_condition("panicked" not in path.read_text(), f"no panic in {path.name}")
    return run.violations


run_scenario(check_steps)
